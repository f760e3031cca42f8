# The software that experiments already run

**Status: built.** A trial of 0.5 by a model, in the role of a coordinator who runs Rucio, found that no workflow system could register its output, and that neither ROOT nor uproot could open a signed XRootD URL.
Each call was then compared with the source of Rucio 41 and of its caller. The calls of CRAB and Rubin were taken from that trial.

## Registering

| Question | Options | Choice |
|---|---|---|
| Attaching with a store | One transaction, as in Rucio; or register, then attach | In steps. The check at the store lies between, and no transaction may span it. The dataset is looked at first, so that a call that must fail registers nothing |
| WMAgent and DIRAC give no URL, since Rucio works the path out | Refuse until a store can have such a layout; try the name as a path | Try it, for names that begin with a slash and accounts that may register there. It is an ordinary registration in place. Kestrel's own copies still have their own paths |
| A file's metadata | With the file's row; or in a step of its own | Its own step, before the wait and the attachment. It fills only what is lacking, so it serves repeats and second replicas alike |
| GUIDs | Draw one; or work it out from the file's id | Drawn, with the time first so that its index grows at one end. One from the id would cost no bytes, but a recovered file gets a new id. It costs 16 bytes and an index entry for each upload |
| `ignore_availability` | Treat closed stores like open ones; take them only if too few are open | The second. PanDA sets it on every rule, and would otherwise wait for a closed store beside an open one |
| `#` | In all names; in collections' only | Collections'. A file's name is part of its URLs |

PanDA sends each attachment twice, and fails unless the second is refused. So files that are listed and attached are passed over before any check.

## Tokens without `roots://`

ROOT takes `roots://` for another protocol, and uproot does not know it. XRootD's client has no other way to be told to insist on TLS in a URL.

| Option | Outcome |
|---|---|
| Always sign `root://` | Dropped. A door without TLS would be sent tokens in the clear |
| Ask the door at each look-up | Dropped. A look-up would wait for sites |
| Ask every door in the background | Dropped. Read addresses may be private to a site |
| Ask in `store test`, store the answer, and keep checking only the doors that passed | **Chosen** |

The question is put as by a client that has no TLS, since `xrootd.tls capable` exempts those. A redirector hands the token on, so its answer counts only with those of its servers.
What is left: someone who can alter the job's traffic can pose as a door without TLS. And a door that drops TLS gets tokens for up to a minute, and from URLs signed before.

## Older clients

Before 37, the client's WebDAV class writes to the URL plus `.rucio.upload`, and renames that. It also wants an X.509 proxy, and a 200 from the store's root without a token. Passing the bytes through the API would have met all three, at the API's cost.
Its gfal2 class has had a `NoRename` for much longer, and grid jobs have gfal2. So the API names that class to a client whose `User-Agent` is older.

## Reading by name

`client/reading.py` serves both downloads and fsspec. It keeps what has come, so leaving a store costs one request. That is why the floor for a crawl can be as high as 500 kB/s: a user on a slow line tries each copy once, and stays with the quickest.

Bytes from two stores that fail the checksum blame neither. The file is fetched again from one store at a time.

A dataset's members are `SCOPE~NAME` beneath it. Their own paths would be nicer, but fsspec's globs and pyarrow expect a folder's entries to lie beneath it, and a plain name there could not be told from a file's name with a slash.

## Certificates

They get a port of their own, since a browser asks its user for a certificate on any port that wants one. Checking chains in Python was dropped: `cryptography` knows no proxies, and OpenSSL does.
OpenSSL keeps a revocation list once it has read it, so the port is opened anew whenever the folder changes.

## Approvals

| Question | Options | Choice |
|---|---|---|
| What is a waiting rule? | A row of `rules` with a state, as in Rucio; or a request in a table of its own | A request. Dozens of statements read `rules`, and each would have to pass it over: quotas, erasures, drains, parts and the check. Only the routes that show rules know of requests |
| Where? | Cell 0; or its DID's home | The home, so that an approval is one transaction. Its id carries the cell's mark, even one that the client chose, so the directory needs no entry |
| Which rules? | Those whose plan uses a marked store; or whose expression allows one | The expression. A container's later datasets, and moves, go to any store that it allows |
| The mark | `rule_approvers`; or `requires_approval` | The second, as in CMS. To Rucio the first only says who gets mail, and imports have brought it |
| A lifetime | From the asking; or from the approval | The approval. So the request that is stated is the one that was asked, and a late repeat is still told by its digest. Dates and "delete after" are refused, since an order must be given by someone who has the right at that moment |

The usual calls take no further statement. A request is looked for only when no rule has that id, and the list of a DID's rules probes for them in its own statement.

## Lifetime campaigns

A campaign's orders are ordinary lifetimes whose `person` is the campaign, as with scratch space. So no daemon knows of campaigns, and nothing new can delete.

| Question | Options | Choice |
|---|---|---|
| Where is a campaign? | A row in cell 0; or one in each cell that has a dataset of it | Each cell. No step crosses cells, and a restore of one leaves no order that the undo cannot find |
| Others' rules | End them too, as Rucio's atropos does; or wait | Wait. That promise holds for every erasure, and the list names each rule |
| A waiting exception | Holds the erasure up; or not | Not. Anyone may ask, so anyone could stop a campaign. An approval still saves a dataset from its undo window |
| Who has read a dataset? | A row for each pair; or the last 100 accounts in its row of reads | The array. It is written by the update that counts the reads. A row for each pair would double the fold's writes |
| An exception beside a new campaign or an undo | Row locks; or one gate for the cell | The gate. With row locks, a campaign and an approval could each miss the other |

## Speed

These are single runs on 32 shared cores with a load of 85 to 95, so the times are too long and only the ratios within a row mean much. They need repeating on an idle machine.

| `benchmarks.reading --megabytes 200`, median of 5 in turn | By name, s | Signed URL, s |
|---|---|---|
| Whole | 0.90 | 1.03 |
| In order | 1.01 | 1.40 |
| 500 pieces in turn | 0.62 | 1.06 |
| 500 pieces at once | **0.78** | 0.68 |

The last misses the goal of a tenth. A guess, not traced: 16 threads take turns at Python's lock for each 16 KiB that libcurl delivers.

| `benchmarks.registering --files 3200`, files/s | 1 client | 8 clients |
|---|---|---|
| In place, with metadata and attachment | 428 | 801 |
| Written by a pilot | 62 | 71 |
| [Rucio, earlier and on idle cores](../docs/performance/rucio.md), touching no store | 388 | 2,214 |

Twice Rucio's rate is not shown, and a pilot's files are far from it. `_register_written` takes each file through its own transactions, and its store copies it to a path that the pilot cannot write.
Eight clients gain little over one, which points to the work for each file, and not to waiting. Next, open and answer a call's files in one transaction, as `POST /v1/uploads` does.

[A patch](the-fields-software/pilots-in-batches.patch) does that, and passes its tests. It is not merged, since the benchmark's own set-up hung before it reached a pilot's files.
With that mended, one run of `--files 3200 --api 6 --store 3` on a busy machine, without the patch, gave 745 and 2,064 files a second in place, and 39 and 122 from pilots.

On a link capped at 2 MB/s, with 400 files in 81 s, the time left was 1.47 times the truth at 5 s, and at most 1.2 times from 15 s on.

## A path that ends with the name

The form is `SCOPE/FOLDER/ID-INCARNATION-LENGTH.NAME`. A folder for each replica would cost a request to make it and one to remove it, and leave empty ones.
A replica's path is not stored, so something that is stored must tell the two forms apart.

| Mark | Outcome |
|---|---|
| The incarnation's sign | **Chosen.** It was the only free bit. A path stays a pure function, so an upload that 0.5 opened can be sealed in either form |
| A high bit of the file's id | Dropped. It leaves a gap for all that samples or walks ids, and old files would keep the old form for new copies |

With the name last, the user chooses how a path ends. That brought four dangers.

| Danger | Answer |
|---|---|
| A site's `PATH.old` would parse as Kestrel's own path, of a file `NAME.old`. It could be deleted at a shared store, or recovered under that name | The path has the name's length. A checksum would do more, but PostgreSQL and DuckDB must work it out too |
| A name that ends like an old path, as when a copy from a store is uploaded again, would parse both ways | The old form is tried first, so no old path changes its meaning. Such a name gets the old form |
| XRootD acts on endings such as `.meta4`, `.fail` and `.lock` | Those get the old form too |
| 250 characters and the tag pass a file system's 255 | The first 200, as before, and the last 8. So the folder that spells out the rest is the same for both forms. The longest part has 245 |

`own_name` parses a path in Python, and `tag_in_path` in SQL. `tests/audit/test_path_forms.py` holds them, and the audit's query, to the same answers.
The stand-ins' background files have small positive incarnations, so they keep the old form, and the stand-ins in Go did not change.
Upgrading from 0.5 ends its processes before any new one runs, so none meets a negative incarnation.

Most of the work was in the tests: about 70 places looked for a file at a store by the start of its name, and those that assert an absence would have passed for nothing. They now use `tests/support/stored.py`.
