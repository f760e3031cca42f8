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

## Not built: a path that ends with the name

The form would be `SCOPE/FOLDER/ID-INCARNATION.NAME`. A folder for each replica would cost a request to make it and one to remove it, and leave empty ones.
A replica's path is not stored, so something that is stored must tell the two forms apart.

| Mark | Cost |
|---|---|
| The incarnation's sign, its only free bit | Every place that prints, packs or matches an incarnation |
| A high bit of the file's id | A gap in the ids, for all that samples or walks them. Old files keep the old form |

Either way, the audit, the search for twins, recovery and two SQL functions read names and ids out of paths, and each decides on deletions. So it needs the whole suite and the fault test, in a change of its own.
