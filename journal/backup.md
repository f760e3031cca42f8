# Restoring under a running cluster

**Status:** in use. What follows the swap is in [restore.md](restore.md).

## The problem

A restored catalogue is behind the stores, and behind every process that remembers the old one. Deletion must be paused
before any daemon can see the restored rows. Stopping all processes first cannot be relied on: one may be frozen or cut
off, and wake later.

## The choice

Load a `pg_dump` into a second database, pause deletion there, and rename both databases in one transaction. A process
notes the id of its database, and ends when it finds another. The same code serves one server, three nodes and someone
else's server, moves a catalogue between them, and keeps what it replaced.

The [continuous backup](continuous-backup.md) is physical, and its restore ends in this same swap.

## What went wrong on the way

- **`pg_restore` accepts a truncated file.** We cut 40 bytes off the largest table's lz4 file to test the error message,
  and the restore succeeded, even with `--exit-on-error`. A backup now carries checksums, which are compared first.
- **Ending a process with `SystemExit` from the connection pool** worked, but tore the event loop down under its other
  tasks and filled the log with tracebacks. The pool now answers 503 and tells the runner, which stops in order.
- The time from which delete tokens are counted was once written twice, to cover the deletions that the old catalogue
  decided just before the swap. It is now stopped first, so once is enough.

## Telling a whole file from its path

Files from after the backup are registered again from their paths, with the size and checksum that the store gives. For a
write that was cut short, those describe the fragment, which so became the file.

| Option | Verdict |
|---|---|
| Ask the replaced catalogue | It is gone in the worst case, when two nodes have lost their disks. Used when it is there |
| Spell size and checksum in each path | Every look-up and the dump comparison build paths, and would have to read both. Not built |
| Put a digest into the incarnation | Chosen. No path changes its form, and no row its size |

The last 20 of the incarnation's 63 bits are size and adler32 modulo a prime, so one fragment in a million passes. Two
attempts at one file draw the same remaining 43 bits once in 9 × 10¹² times, and that harms only if they are at one store
and the first one's DELETE is still on its way. A path for `--register-after-upload` is made before the checksum is known,
so such a file gets no name in a manifest.

## What the replaced catalogue still says

An intruder or a mistake may be the reason for the restore, so only what protects is taken over. For access that means
revocations. For data it means that an order to erase stands only if the replaced catalogue has it too, no later and with no
obstacle that the backup lacks, or has carried it out. An order that was merely put off is called off, and not given its new
date: keeping data too long can be mended. Calling off every order would need no second catalogue, but would lose the
lifetimes of all datasets.

Root must be able to sign in afterwards. If the password in the cluster's folder is no longer root's, or the replaced catalogue
cannot say, root gets a new one there.
