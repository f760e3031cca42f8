# Restoring under a running cluster

## The problem

A restored catalogue is behind the stores, and behind every process that remembers the old one. Deletion must be paused
before any daemon can see the restored rows. Stopping all processes first cannot be relied on: one may be frozen or cut
off, and wake later.

## The choice

Load a `pg_dump` into a second database, pause deletion there, and rename both databases in one transaction. A process
notes the id of its database, and ends when it finds another. The same code serves one server, three nodes and someone
else's server, moves a catalogue between them, and keeps what it replaced.

A physical backup was considered and not built. It would not hold back vacuum, which a dump does for as long as it runs,
and it would allow recovery to a chosen moment. But restoring one under Patroni means emptying etcd and all three disks,
with the cluster stopped. A dump of a catalogue far larger than memory has not been timed. If it takes hours, that
reopens this choice.

## What went wrong on the way

- **`pg_restore` accepts a truncated file.** We cut 40 bytes off the largest table's lz4 file to test the error message,
  and the restore succeeded, even with `--exit-on-error`. A backup now carries checksums, which are compared first.
- **Ending a process with `SystemExit` from the connection pool** worked, but tore the event loop down under its other
  tasks and filled the log with tracebacks. The pool now answers 503 and tells the runner, which stops in order.
- The time from which delete tokens are counted is written twice. Before the swap it makes the restored catalogue safe
  from its first moment. After the swap it covers the deletions that the old one decided in between.
