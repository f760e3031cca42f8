# The software that experiments already run

**Status: built,** but for paths that end with the file's name. A trial of 0.5 by a model, in the role of a coordinator who runs Rucio, found that no workflow system could register its output, and that neither ROOT nor uproot could open a signed XRootD URL.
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

On a link capped at 2 MB/s, with 400 files in 81 s, the time left was 1.47 times the truth at 5 s, and at most 1.2 times from 15 s on.

## Not built: a path that ends with the name

The form would be `SCOPE/FOLDER/ID-INCARNATION.NAME`. A folder for each replica would cost a request to make it and one to remove it, and leave empty ones.
A replica's path is not stored, so something that is stored must tell the two forms apart.

| Mark | Cost |
|---|---|
| The incarnation's sign, its only free bit | Every place that prints, packs or matches an incarnation |
| A high bit of the file's id | A gap in the ids, for all that samples or walks them. Old files keep the old form |

Either way, the audit, the search for twins, recovery and two SQL functions read names and ids out of paths, and each decides on deletions. So it needs the whole suite and the fault test, in a change of its own.
