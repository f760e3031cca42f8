# Who pays for the copies that a waiting rule keeps

**Status: built.** While any rule lacks a copy of a file, the file's owner or keeper pays for its copies that have no lock. If only other accounts' rules wait, one of those is the keeper.

## The problem

The reaper keeps an unlocked copy while a rule may need it: as a source, or in place of the copy that is missing. Nobody paid for it, since the wait was taken to be short.
But a pause, or a `--source` with no copy, makes it endless. So [an account kept four times its limit on tape](bugs/paused-rule-keeps-all-copies-for-free.md).

## The charge

| Option | Outcome |
|---|---|
| Give the copy a `keep_until`, so that it is paid for like an upload | Built, and taken back. That field also means "an upload" to claims, drains and the reaper. A stranger's rule was still free |
| Hand the released lock to the waiting rule, as a `leaving` one | Built, and left out. If the old rule goes first, there is no lock to hand on. It also kept a tape copy for longer than before |
| Charge the waiting rule's account | Left out at first, since it may have no quota at that store. But then [a stranger could block an owner's uploads](bugs/strangers-copy-uses-owners-quota.md), so it was built on top of the choice below |
| Hold the copies while *no* lock is met | Written first, since that is the condition in `sparing.spare`. But the reaper also keeps a rule's only source, and copies at an unmet rule's stores. One met rule at a cheap store would have made tape free again |
| Hold them while *any* lock is unmet | **Chosen.** It covers each of those reasons, and can be told from the file's row alone, as a counter must |

The charge is the existing one for held copies. So limits, allowances, keepers and reports needed nothing new. A rule's own sources do not count against it, by the code that already excuses its own uploads.
`kestrel held files` lists such a file, and `held erase` passes it by.

A popular file's changes are judged on a few of its stores. That is now done only if each of its copies has a lock, since a copy at one store can end the charge at another.
The few locks that stand for all had to include the unplaced ones too, which a property test found.

## The upgrade

The counters lack these copies, and a migration may not read 900 million files.

A cursor alone would not do. A transaction that changes a file must know whether to take the old charge off, and a file can be born behind the cursor or ahead of it.
So each row has a flag, `counted`, which the migration adds in constant time. The one entrance sets it with any change, and adds the charge in the same transaction. The expirer walks the table once, and queues the files that have such copies for its step that decides who pays. That step waits while deletion is paused.
`kestrel check` goes by the flag, so it is exact during the walk.

## What it costs

- A guard copy is paid for while a rule waits, as one for tape does. The file's row does not tell it from any other copy.
- A spare copy that the reaper is free to take is also paid for until it has gone, if another copy of the file is still missing.
- A rule's sources count against its account's other rules and uploads until they have been copied, as its uploads always did.
- After the upgrade an account can be over its limit. Nothing is deleted for that, and its new charges are refused.
- One byte in each file's row.
