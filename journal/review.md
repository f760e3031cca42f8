# What a reading of the safety core found

**Status:** a record of several readings of version 0.1. Its fixes are in use, but write-offs and erasures have since been [decided in one place](ending.md).

## The problem
The fault test draws faults at random on one fixed grid, with honest users. It cannot find a fault that needs an odd
configuration, or two features used together. So the core was read sentence by sentence against the promises. Each
suspicion became a test, which failed before its fix.

| Fault | Harm | Fix |
|---|---|---|
| One file, registered at two names of one storage, was its own witness | The only copy was deleted | See below |
| An owner declared a file's replicas bad and wrote it off | Good bytes went from under another account's locked rule | Only an administrator writes off what another account's rule covers |
| A lifetime of 0, Rucio's way to remove a rule, began its "delete after" | Erasure up to 180 days early | It counts as a removal |
| A rule came and went within an undo window | The erasure was shown as waiting, and then became final on the old date | See below |
| A repeated upload to tape exited with 0 | Users could delete their copy while ours was only in the buffer | It waits as the first one does |
| A repeated registration skipped its check while the reaper took that replica | A deleted path was listed as available | An unchecked path cannot become a replica |
| A rule id that another DID had was taken for a repeat | A rule was acknowledged and not made | It is refused |
| A rule short of quota was tried again only when more quota was seen | Stuck for ever after its dataset shrank, or when room came and went unseen | It is also tried when less is unplaced, and at doubling intervals up to 6 hours |
| A user's URL for a path with punctuation opened its folder | Neighbours, dumps and dark files could be read | [storage-http.md](storage-http.md) |
| A store stopped being a cache | Its cached replicas stayed for ever | The reaper lifts their marks |

## Two choices
Only the chosen way was built in each case.

**Overlap.** URLs are compared when a store is saved, and markers when it is first writable. Neither sees a second host
name for a subfolder, or a store that was added read-only. Comparing every pair of stores would take a million requests
at 1,000 stores. But two replicas can be the same bytes only if one path ends with the other, and Kestrel's own paths
never do. So the reaper asks for one folder, just when that is so. Such a pair still counted as two copies for a rule; see below.

**The window.** Restarting it when a rule is added would make each rule search all erasures beneath it, and a rule's
cost must not grow with its data. The last step reads the history of the DID and its ancestors instead. The price is that
the history must be kept for as long as the window.

## The suspicions that were left, and the manual's warnings
The first reading left some suspicions untested. All were real. The last four rows came from asking, of each warning and
safety option in the manual, what happens to someone who ignores it.

| Fault | Harm | Fix |
|---|---|---|
| A store's address came to lead to another's storage | The only copy was deleted: its own marker, left behind, did not show at the other, which was taken for proof that they differ | A marker proves something only if it shows at its own store |
| Twins were looked for once, when a store was first writable | One that was read-only, moved, nested or switched on again gave a second copy that was none | A survey after each such change, and hourly |
| One file could be registered at both names | It counted as two copies | It is refused |
| Files joined a dataset late in its undo window | They were erased with minutes to undo it | The window starts anew |
| `history.keep` was shorter than `erasure.window` | A restarted window ended early | History is kept while a window is open |
| A window had been restarted | The date shown was too early | It is worked out as the last step does |
| A drain's rule was on a file of an erased dataset | The file stayed registered, in no dataset | Such rules do not count |
| An imported path had punctuation | Tokens to copy or delete it opened its folder, at any store | Only a store that refuses the exact token gets that. XRootD does, for a space or an escape |
| An edit kept a file's size and adler32, as `121` to `202` does | Uploading it again said "already there" and exited with 0 | The client sends an MD5, and the two are compared. Its cost to large uploads was not measured |
| A restore | Revoked tokens worked again | It revokes all |
| A stale grid file was applied after a retirement | It would give the leaver back their groups and scopes | It is refused |
| `audit write-off` or `approve` ran with no terminal | Nothing was asked | They need `--yes` |

The survey lists each root, and only those folders beneath it that some store's URL names, so it costs about one request a
store. It cannot see two stores that were both never writable, or a subfolder whose name is not in its URL. The reaper's
own look still covers those.

## The API's own HTTP server
The server was written for the stand-ins, whose only clients are ours. When the API moved onto it, it was read against
what clients and proxies may send. All but the third row have a test in `tests/drivers/test_server.py` that failed first.

| Fault | Harm | Fix |
|---|---|---|
| A request offered an upgrade, as `curl --http2` does without TLS | The connection was cut with no answer | The parser skips the body of such a request, so a new one reads it again without the offer |
| A listing failed behind an HTTP/1.0 proxy, where a body ends with its connection | A short list looked whole | Until such a body is complete, closing the socket sends a reset. That holds if the process is killed too |
| The size of the unread body was summed again at every eighth chunk | 100,000 chunks of one byte took 2.3 s of CPU, with no token | A running total: 0.02 s |
| Trailers did not count towards the limit on headers | Memory without bound, with no token | They count |
| Waiting to write also resumed reading | The same, for a body sent behind an answer that the client did not read | Only a reader resumes |
| A whole URL as target; blanks after a header's value | 404; a wrong token | Both are trimmed |

A second reading found these, each with a test that failed first.

| Fault | Harm | Fix |
|---|---|---|
| A head that stalled or trickled had the hour of an idle connection, anew for each byte | Buffers held without end, with no token | 60 s for the whole head |
| Trailers were added to the headers | A header could get past a proxy that removes it | They are dropped |
| The last answer did not say that the connection would close | In a restart, a proxy could send a write into it | `Connection: close` |
| A stream was sent in answer to HEAD; HTTP/1.0 got `100 Continue`; there was no `Date` | None seen | As the standard says |
| Calls were limited by number alone | One account could hold 5,000 bodies of 16 MB | A body counts as a call for each 100 kB |

Then 5,000 connections, half with TLS, each sent up to four sample requests, of which about half were garbled, and were
split, cut, half-closed or reset at random. Nothing was logged, and no connection or object was left. A client that closes its
half gets no answer. That stays, since the kernel shows it just as one that has given up ([late-tries.md](late-tries.md)).

## Patience that was fixed in advance
| Fault | Harm | Fix |
|---|---|---|
| An upload had its window and a second for each MB | Eight 2 GB files sharing 2 MB/s would all be given up as they arrived | When its time is over the store is asked twice, a minute apart, and a file that grows is waited for |
| So had the verifier's scratch copy | It was deleted in mid-write, or would be left dark by a store that shows only whole files | Its row is renewed while it runs |
| A probe took with it the reports that came while it ran | A loss just after the reading waited for the next reader or scrub | The row counts requests, and goes only if the count is as before the look. A new probe for each report would have copied a popular file many times at once |
| A pause's `quiet_at` allowed for one slow transaction | The pause's own commit can be slow too, so a token could outlive it | It allows for two |

A store that hides an unfinished upload still gives a slow writer only the fixed time. That writer gets an error.

## The changes made for load and outages
Skipping held files, back-pressure, batching, the listener, outage refusals, listings, the schema and the reaper were read
against the promises by a model that had not written them. Nothing was found that breaks P1 to P7. Each row has a test that
failed first.

| Fault | Harm | Fix |
|---|---|---|
| The API's probe of the catalogue met an error other than a lost connection | It refused every call until it was restarted | Refusals end with the probe, however that ends |
| TCP keepalives were set on every connection | A catalogue on a Unix socket could not be reached | Only TCP gets them |
| A call of several transactions failed in a later one | It said "Nothing was changed" with 500 files registered | Layers that see one transaction say "It is safe to try again" |
| A slowed call of the stock client was held for up to five minutes | It could write after its token was revoked | The token is checked while it waits |
| The listener was out of file descriptors | It spun | It rests for 0.1 s |

This was seen and left, and not measured: a mover's arrears slow the account that owns the rule, so uploads that feed
another account's rule are not slowed.

## The manual's warnings, read again
Each row has a test that failed first.

| Fault | Harm | Fix |
|---|---|---|
| A manifest had a wrong checksum or path | The file was "left alone", and so was dark: two weekly dumps later it was deleted | Older dark files at that store wait for an operator. Remembering only the refused path would miss a mistyped one |
| A restore | A leaked signing key was published again. Old passwords, suspended accounts and removed members worked again | Revocations are repeated from the replaced catalogue. Newer passwords are not taken over, since an intruder may have set them |
| A rule was extended or locked in Rucio between two runs of an import | It ended on its old date, and its copies went | The next run follows it |
| `kestrel check` had an hour, and went on when its caller had gone | It could not finish beyond about 500 million files, and a few at once took all of a process's connections | It lasts as long as its caller, one at a time |

A third reading took up the two that had been left, and found five more. Each was reproduced by a test first.

| Fault | Harm | Fix |
|---|---|---|
| After a restore, the manifest named an upload that was cut short | 600 of 1,000 bytes were registered as the file, for ever | [backup.md](backup.md#telling-a-whole-file-from-its-path) |
| An erasure was undone after the backup | A restore brought it back, and it took last copies | [backup.md](backup.md#what-the-replaced-catalogue-still-says) |
| Root's password was changed | A restore made the first one work again | The same |
| A file lay at a store before that was added, and no manifest named it | It was deleted as dark, with nobody asked, if such files were under a twentieth of the store | It is held. So is a file whose store gives no time |
| A store was never writable, so had no marker | A lost replica stayed listed, and its rule OK, for ever (P6) | "Not found" is believed if one of ten other replicas is there. They are drawn from nearby ids, since no index lists a store's replicas |
| `kestrel up --database-url` | The password showed in `ps` for as long as the cluster ran | It is refused there, and taken from `PGPASSWORD`. Reading `KESTREL_DATABASE_URL` instead could found a demo grid in a database that was exported for something else |
| The stand-ins' files and the logs had the umask's mode | Any user of the machine could read what was uploaded | Their folders are private |

## A first use, from the README alone
A new Unix user with Python 3.11 cloned b8a32a3 and tried the demo, files of their own, an outage, lost replicas, erasing,
typos and a restart. No data was harmed and no answer was wrong. What confused was wording.

| Met | Now |
|---|---|
| After `kestrel down`, commands said only "It is safe to try again" | They name `kestrel up` |
| Names with spaces or accents were refused with no way on | The refusal says to rename or pack them. They stay refused: the names are Rucio's |
| `--lifetime 6m` was said back as "6m", which could be months | "6 min" |
| `dataset show` did not mention an erasure; an upload to an erased dataset said that there is none | Both say so |
| Nothing said how to see a lost file repaired without waiting three days | docs/local-cluster.md does |
| A store that was down showed files that never arrived, and a leftover of 200 MB waited four minutes in `reap` | Both are meant, and now documented |

The README's steps were run again as an ordinary user at 43ca70e, and worked. `make test` did not: one test filters a TCP socket, which
this kernel lets only root do, and CI runs as root. It is now skipped where that is refused.

Left: `replica suspect` takes `--at` where `held` takes `--store`; "forever" is not a word of sentences; a failed first upload
leaves its dataset and a rule that stays `REPLICATING`, which `rule explain` explains.
