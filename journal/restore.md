# What a restore must carry over, and when

**Status:** in use. The comparison has been run only on small catalogues.

## The problem

A backup brings back orders to erase, and forgets what was done to escape them. Three faults showed that.

- A dataset was erased, a backup taken, one of its files put in a new dataset, and the erasure finished. The restore saw
  that the dataset had gone in the replaced catalogue too, let the order stand, and the saved file's last copy went.
  Orders were compared, and files were not.
- The replaced catalogue was read, and went on working until the swap. Of 86 undos acknowledged during a restore, 14 were
  taken back. Suspensions and root's password had the same gap.
- A locked "delete after" was left out of the comparison, because it could not expire. It could once it was unlocked again.

Looking for more of the kind found two. A lifetime that had not begun ignored a newer rule of another account. And an
erasure that waited for a rule went ahead early if that rule had been extended since the backup.

## Closing the gap

| Option | Verdict |
|---|---|
| Refuse all writes from the start of the restore | The load can take hours, and may fail. Not built |
| Read twice, before and just after the swap | Revoked access works in between. Not built |
| Rename the live database away, read it, then rename the new one in | A crash in between leaves no catalogue, and `kestrel up` would found an empty one. Not built |
| Stop the live catalogue, compare everything, swap | The outage grows with the data: every file of every dataset that has a "delete after". Not built |
| Stop it only to read who has access, swap, and compare the data afterwards | Chosen |

The stop is a lock on the one table that every transaction reads first. It dies with the restore's connection, and a server
timer ends it 8 s after the restore freezes. The swap must end all sessions, the lock's included, and a call that was queued
behind the lock could commit in that instant. So the rename first shuts out new sessions, the others are ended, the lock's
session proves that it is still alive, and only then is the rename committed.

Data needs no stop, because deletion is paused and the replaced catalogue can no longer change. The price is a state
between the swap and the end of the comparison. It is a row in `restores`, which refuses `deletion resume`, and which a second
restore inherits. The second restore of one backup would otherwise compare with a catalogue that had never heard of the undo.

## A replaced catalogue with an older schema

A restore may be the answer to an upgrade that went wrong, so the replaced catalogue may never have been migrated. It then
counted as unreadable, and nothing was spared or listed. Statements for each old schema would have to be kept for ever, and
migrating it for good would spoil the one copy to go back to. So it is migrated in a transaction that is never committed. That
holds back vacuum and the feed of events for as long as the comparison takes, in this case only.

## Keeping a saved file

| Option | Verdict |
|---|---|
| Call off the whole erasure | Impossible once it is final, and it brings back a dataset whose other files are gone |
| Detach the file | It loses the dataset's rules, perhaps months before a "delete after" is due |
| A mark on the file that the erasure respects | One more condition in the decision to end a file, and invisible to its owner |
| Attach it to a new dataset of its owner | Chosen. The ordinary decision keeps it, and its owner can see it and erase it |

It errs towards keeping. If the replaced catalogue was in the middle of emptying a dataset, the files that were left count as
saved. An erasure that is asked for between the swap and the comparison is called off, and the restore says so.

## Newer files

The manual had each store's dark files registered into one dataset. Each registration gave that dataset a rule at its
store, so everything was copied everywhere, tape too, and root paid. The replaced catalogue knows each file's owner, datasets and
paths, so `kestrel recover` asks it first, and checks every replica at its store as any registration does. It is a command of its
own because the newer files may be the very mistake that the restore undoes. Rules are listed and not made again, for the same
reason. Replicas come before memberships, or a rule in the backup would make the copies that are already there.

A recovered file comes back without its own rules. If its dataset had a lifetime, recovery so put it in the way of an erasure
that it had been safe from, and its last copy went. The files of threatened datasets are therefore compared once more, after all
memberships are back.

## Dark first, lost later

Dumps arrive in any order. A file that had moved since the backup was seen as dark at its new store while the catalogue still
believed in the old copy, and was not looked at again: 9 of 14 such files stayed lost. Now each newly lost file sends the
dark files of its name and size back to their first step, through an index on the last part of their paths. Looking at all
waiting dark files on each pass needs no index, but after a restore there may be millions.

## Renumbering the history

A restore into a new server rewrites every event's transaction id. Three million took 45 s, so the one-hour limit of a long
transaction would have failed a restore at about 240 million events. That step now has no limit. An offset added to
transaction ids would take no time at all, but puts a function on every event that is written. A restore that is too slow
would reopen this.
