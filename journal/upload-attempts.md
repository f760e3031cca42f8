# An upload is saved in seconds, on one record

**Status:** built. [Sealing](sealing.md) has the stores' side.

## The problem
At a real XRootD with default settings, `rucio upload` of three 2 MB files took 1,811 s. Version 0.3 copied each upload within its store, let the
copy settle for ten minutes, and copied it once more to read it: 20 to 25 calls and two or three writes for each file. Until then no rule could copy it.

An upload's state was also nowhere written down. "Pending" was an open replica with a reading date. "Being copied" was a leftover with a date in the
next 24 s. "Settling" looked like the wait for tape. Three more facts lay in three tables. Nine open bugs were each a wrong guess from these.

## The record
`model/attempts.py` has one `Attempt`, and `decisions/uploads/attempts.py` the one pure `step(attempt, event, now)`. `decisions/uploads/uploading.py` makes the file's
replicas follow, under its hold. [docs/architecture.md](../docs/architecture.md#an-uploads-life) has the picture.

- **It lies in `replica_notes`,** on the replica that has the bytes. So it is read with the file, in the same statement, stays in the file's database,
  and goes with the replica. A table of its own would have needed its own reading in every hold. A column of `file_states` would have changed the type that every hold returns.
- **Both paths are recorded with the ticket.** So nothing is committed between the claim and the MOVE, and whoever comes after a crash, or after a restore, knows where to look.
  The final path is not a replica before it is verified: each reader of `replicas` would have had to learn to pass it over. `paths.in_use` names it, so it is never dark.
- **An event that comes too late changes nothing.** `Verified` names the final path that it saw, and `Faulty` whether the upload was pending when the store was asked.
  A move needs no lease, since a repeat is refused. A copy does, since a second copier cannot tell a slow write from a dead one.
- **A settling replica keeps the packed state `archiving`,** which means "verified and not yet safe" in some twenty statements, in backups and in replaced catalogues. The record says which it is.
- **S3 fits:** the upload's id takes the place of the data server, and completing it is the seal.

## Saved
An upload is listed, and confirmed, when its store has synced it, a second site has verified it, or it has settled and been read.

- A settling replica is a source for the mover, at the urgency of a repair. The copy arrives as settling too, and `saving.after_copy` lists it and its source if they are at two sites. Any other that settles is then read and listed.
  At first any two verified copies counted, [also one that a cut had since destroyed](bugs/destroyed-copy-counts-as-second-site.md).
- **A guard copy** is asked for when no rule's copy at another site is under way or has had less than 2 s to begin. If it does not begin either, or falls far below 1 MB/s, another store is asked, after 6 s, 18 s and so on.
- **It needs no lock.** It is an unlocked replica, which the reaper deletes only on the word of a settled witness. That witness's check is also the look for a power cut. A lock would have needed a rule, an account to charge, and an expiry.
- **Nobody pays for it.** Charging the owner would refuse the fast path to an account whose quota is full or is only at one store, as a job's often is. It is bounded all the same:
  by what the owner may upload, for one settling time or until the file's rules are met. It leaves 5% of a store's capacity to rules, and each account's guard copies take their own turns at the mover.
- **Which stores:** disks at another site that are healthy, open for reading, writing and deleting, and no caches, which would evict for it. The same continent comes first.
  A collaboration whose data may not lie everywhere names them in `upload.guard_stores`.
- Rucio's client names its dataset only after the claim, so its files get a guard copy even if the dataset has a rule for a second one. If that rule wants the same store, it takes the copy over.
- **Not from a tape's buffer.** A sole upload there is read back after its settling, which a second copy would switch off, and the guard would then go on a tape's cached checksum. So uploads to tape wait as before.

A sole file is still read when it has settled, since a cached checksum survives a power cut. Up to 100 MB that reading passes through the verifier, so that it is not written twice.

## The bugs
| Bug | How it ends |
|---|---|
| `short-settling-claim-fails` | The claim waits until 2 s of the token are left, and no longer gives up at 20 s |
| `token-expires-while-upload-settles`, `restart-orphans-rucio-upload` | The wait is a second. What is left has no fix: see below |
| `rucio-upload-repeat-does-not-finish` | Where the client's connection is not kept, its listing of scopes is noted in the catalogue for 5 s. See below for shared connections |
| `claim-noted-for-unwritten-path` | A claim that names no path is noted for every path that was signed for its account. An empty one then fails quietly while another is pending on the same word |
| `wrong-bytes-spend-the-name` | The record says whether any store ever showed the right bytes. If none did, the owner may send others, also once the file is listed as lost, unless a dataset was closed on it |
| `KP6-store-holds-more-than-capacity` | Every path that a client may write takes room, and so does a failed one with bytes. Where room is short, a repeat gets the same path while that is empty, so a retry neither counts twice nor is locked out. If a cut write fills the store, it is deleted for its repeat |
| `KS5-unpaid-bytes-at-signed-paths` | An upload that outgrows its size fails at the first look, and goes at once. Paths of `--register-after-upload` are measured, and deleted when they pass the quota. See below for the rest |
| `batch-upload-jams-nearly-full-store` | A move needs no room. It stays open for stores that seal by a copy |
| `slow-recalls-never-reach-patience` | Once a recall has failed, each look at its repeat keeps the spell alive, and only a failure ends in a verdict. A downtime or a stopped verifier makes no looks, and so still counts for nothing |
| `old-client-exits-1-at-silent-store`, `old-importer-leaves-no-mark` | Kestrel's own clients from before 0.3.0 are refused. At a store that is down a repeat gets the same path, so the 40 attempts went |

### What no server can mend
- **Rucio's client must reach an API, with a valid token, after its claim.** It names the file's dataset in one call only, the attach, and sends that after the claim has been answered.
  With `--register-after-upload` it sends it only after a success. The claim may not succeed before the file is saved, since the client never asks again. So if the token has expired by then, or
  nothing listens, Kestrel either never learns the dataset, or accepts an expired token, or confirms a file that a power cut can lose. Rucio's own server has the same gap between two calls.
  Here it is as long as the saving takes: about a second, or the settling if no second site is in reach. Answering early and holding the attach [was tried](bugs/restart-orphans-rucio-upload.md), and confirmed unsaved files.
- **Two runs that send the same token, program name and address are one client.** Every byte that they send is then the same, so no server can hide a file from one's upload and show it to the other.
- **A URL bounds no size.** The bytes go from the client to the store, which knows only the token, and a WLCG token has a path, an operation and a time. Kestrel learns of bytes only after they have landed,
  and after a deletion the same URL writes them again. So it can only delete them soon, which it does. An S3 store can sign a length.

## Measured
One 4 MB file, default settings, stores that settle for ten minutes, on loopback. XRootD is 5.9.2, and the cluster has three data servers.
Each is one run of `tests/scenarios/test_quick_uploads.py`, on a machine that was busy with other work (load about 40 on 32 cores). The client's process was running already.

| Store | `kestrel upload` | `rucio upload` | With `--register-after-upload` |
|---|---|---|---|
| Stand-in, guard copy | 0.49 s | 0.71 s | 0.51 s |
| Stand-in, a rule for a second copy | 0.74 s | 0.54 s | 0.61 s |
| XRootD | 0.39 s | 0.62 s | 0.71 s |
| XRootD cluster | 0.54 s | 0.66 s | 0.60 s |

Version 0.3 took 600 s for each. The calls at the upload's store, for 10 kB and for 4 MB, are counted in `tests/transfers/test_saving.py`: PUT, MOVE, the marker and one GET.
A file that must settle gets a fifth. Rucio's client adds its own looks for the file. The whole `kestrel upload` command, with its start, took 0.45 s.

The quick daily mix at K = 5, whose stores do not settle, ran once before and once after this change, side by side on the busy machine. So it shows the move alone, and only roughly.

| | Before | After |
|---|---|---|
| An upload is available, median and 99% | 189 and 600 ms | 113 and 349 ms |
| CPU for K = 1 | 505 ms | 456 ms |

The fault test's checker now follows a move: the new name has the file's bytes only if the old one had, and is excused only for what the old one was. It found no breach in 120 s with seed 7301
(5,699 moves), nor in 100 s with seed 7302, narrow, and with every disk set to settle for 5 s, so that uploads needed second copies (4,129 moves). Its stores do not settle by default, and lose no power.

Of the scripts for earlier bugs, the 22 for clients that could be set up and the six for uploads at stores are clean, all unchanged. Four for the import stop at their mock, which lacks routes that the import now reads.

## What failed, and wrong guesses
- A new path for every repeat, all booked, brings back [a retry that takes its room three times](bugs/retried-upload-takes-room-thrice.md). The same path for every repeat makes two jobs that upload one file spoil each other's
  write at XRootD, where a refused PUT deletes the file. So the same path is given only if the store is down, has less than a tenth free, or has room for fewer than 100 such files.
  [Tried at a real cluster](bugs/repeat-returns-to-dead-server.md), sharing costs a repeat and confirms nothing that is gone.
- The first upload at a cluster took 5.4 s, all of it the redirector's look-up for a server. The ticket now takes one that has passed its trial.
- The upgrade first drew each open upload's final path at random. A backup from before the upgrade, restored after it, then looked at another path and called the file lost. It is now derived from the client's.
- Booking every failed write let an account fill a store's books with one byte a file. One with under half its size takes no room, and goes at once.
- The rescue of a lost file checked the MD5 only at a client's path. After a move the client's bytes lie at another, so it now checks any that was never verified.
- The mover dates a source as read after each copy. For a settling source that would have restarted its settling.
- `replica.deleted` beside a sound replica was taken to be the client's path. That was already silent: it was the scratch copy, and the path of a failed try. Neither has an event now while the store has the file.

## What it costs
- A file that no rule copies at once crosses to a second site and is deleted there ten minutes later. `upload.guard_stores=""` gives that up, and the speed with it.
- Two sites that lose power within one settling time can lose a confirmed file. Version 0.3 did not confirm so soon.
- What a client writes to its old path after the move is dark data, and is left to the audit.
