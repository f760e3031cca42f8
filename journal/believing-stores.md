# How far a store is believed

**Status:** in use. The table is `decisions/stores/store_kinds.py`. Its rows for XRootD were tried on the real program; those for
dCache, EOS and StoRM come from reading their source, and are tested only against stand-ins that imitate it.

## The problem
Every store was believed as if it were one server with one disk. Three things that real systems say mean less:

| A store says | Yet | How we knew |
|---|---|---|
| "Not found", and shows its marker | An XRootD redirector asks only the servers that are up, and the marker lies on one | With one of two real data servers stopped, a good file was called lost, and a deletion was recorded with its bytes still on disk |
| A size and checksum | dCache and EOS give them from a name database, also for a dead disk | Their source. Two such copies were enough to delete a third |
| Nothing, to an expired token | dCache remembers a login for 10 minutes, and StoRM allows 60 s | Their source |

A cached checksum was also doubted when it acquitted and believed when it convicted, so a good sole copy was lost unread.
The first cure let any reading since the listing excuse a wrong checksum. That deleted the good copy of a file whose witness was
overwritten after it had been a copy's source, although its store said so. Only a reading after the wrong checksum counts now.

## "Not found" in a cluster
Only the chosen way was built.

| Option | Verdict |
|---|---|
| A marker on each data server | The redirector chooses where a folder goes. A full or read-only server gets none, and holds old files all the same |
| Ask for some of the store's other files | A server that is away and one that has burnt lack the same share |
| Remember each data server that a redirect named, and ask them all | Exact, but it has no history after an upgrade, sees nothing behind a proxy, and needs an operator for each retired server |
| Believe it once it has lasted for `verify.patience` | Chosen. It needs nothing of the store, and serves for a dead pool too |

The time is summed from look to look, and a gap counts for two hours at most. So neither a downtime nor a leap of the clock
makes two sightings into a day. A deletion that finds nothing keeps its row and is sent once more after the same time. That
is not done for attempts that were never verified: most wrote nothing, and after a storm their rows would hold a store's
room for a day. If one did lie on the absent server, a dump finds it.

The price is that a real loss at a cluster, or at a store of no stated kind, is repaired a day later, unless an operator
declares it. A server that is away for longer is still taken for lost; its replicas are then copied again, and nothing
that is needed is deleted. If sites find the day too long or too short, build the third option.

New files at first got no patience. But an upload may have been acknowledged before it is verified, or before it is on tape, and
giving it up deletes its only bytes. So that waits too. Counting from when the file was due needed no stored state, but one 404 then
gave up a file that had lain in a tape buffer for a day, or whose store came back from a long outage with its redirector first.
The table `absences` now times the unbroken spell. `probes` would have served, but each dead upload would then have shown as a
problem, and a row left behind by a finished upload would have swallowed a later report.

## A witness serves a byte
The plain way is a HEAD for the checksum and a GET for a byte, which doubles the calls of each deletion. One GET of the
last byte with `Want-Digest` gives both, and the whole size in `Content-Range`. An answer that lacks one of them costs
a HEAD as well. Since the count of calls stays the same, every kind must do it, and a kind that was stated wrongly cannot make a dead copy a witness.

Three alternating rounds of 3,000 checks of 2 MB files, 30 at once, on a machine with more work than cores:

| Store | Requests for each check | HEAD, a second | GET of one byte, a second |
|---|---|---|---|
| Stand-in | 1 | 726, 1,922, 1,712 | 684, 1,166, 956 |
| XRootD 5.9.2 | 1 | 1,266, 2,052, 3,128 | 1,026, 1,321, 1,642 |

So it is dearer for the store, by up to a half of the rate, because the file is opened. Files up to `verify.read_directly`
were read whole before and still are. If that cost ever limits deletion, let kinds with `asks_its_disks` answer a HEAD.

## Late deletions
The driver sends no DELETE after its time, but a process can be paused between that look and the write. So the waits that
rest on a token's life add the longest overrun of any store. With one dCache, or one store of no stated kind, deletion
can resume 11 minutes after a restore, not one.

## Reports
2,000 false reports of large files made another account's real loss wait 16.8 s, and each caused a copy within the store.
Dropping reports over a limit would have hidden a real mass loss, so none is dropped. An account's first 20 are urgent, and
the rest wait behind other work. That alone would not do, since slow readings that have begun fill the verifier's room, so
only 8 of those run at once at a store. The same trial then took 2.0 s (one run each, on a busy machine). Beyond an account's
bytes for the day, a report gets a check and no reading.

## Dumps
What a dump lacks is probed at once, and the dump is compared a second time when its grace period is over. One comparison
that recorded dark files early and held them back would be cheaper, but then P5 would rest on every later step checking
a dump's age. Reopen this if auditors fall behind.

## Writing beneath an upload's path
The token profile lets a scope open all that is beneath its path, so a stricter stand-in alone would only have hidden this.
A folder at an upload's path now counts as "no file", the upload is given up in its time, and the reaper empties the folder.
Until then the bytes are unpaid, like those of a PUT that is larger than it was announced to be.
