# Noticing that a site's own server has gone back

**Status:** built. See `catalogue/db/own_server.py`. Since 0.7 it only decides whether anybody saw the server stop, and [the commits themselves](acknowledged-commits.md) are compared too. "Whatever saves data leaves an event" was wrong.

## The problem

A review erased a dataset, took `pg_basebackup`, undid the erasure and put the backup back. Kestrel saw nothing wrong, and deleted the only copy.
`kestrel restore` protects against just that, but a site's own PostgreSQL is restored by the site's own tools.

The catalogue cannot tell by itself. A base backup has the same system identifier and timeline. A restore to a moment takes a new timeline, but so does a failover.
Its clock shows a gap, but so does an outage. So the witness must be outside it.

## Options

Only the last was built. The others were weighed by reading.

| Option | Why not |
|---|---|
| Pause after every start of the server | A pause for each failover. Operators would learn to resume without looking |
| A folder at the stores that is renamed every few seconds | It needs no machine folder, and would also catch a snapshot of a whole machine. But it writes to sites all day, is only as exact as its period, needs a right to delete, and a trial's copy would rename it too |
| Compare the events' sequence | PostgreSQL logs a sequence 32 values ahead, so a backup seems to have batches that it lacks. The review's case is within those 32 |
| **Processes and folders remember the last transaction with events** | Chosen. Whatever saves data leaves an event. An idle cluster compares exactly |

## The choice

The first connection after a start of the server freezes what the catalogue has, and sets `deletion.doubt`. Whoever remembers more makes that `behind`.
Whoever saw the former run within 15 s of its end, and finds nothing missing, lifts it. A machine that has been down for a week cannot, since any later backup has all that it saw.
With no witness the doubt stays, because unknown does not mean safe.

The doubt is a setting of its own, and the grid counts it as a pause. So no deleting code changed, and lifting a doubt cannot lift an operator's pause.

Heartbeats alone [missed what a failover loses](bugs/failover-loses-unseen-write.md), so each commit is remembered too. Ids are given out when a transaction first writes, so a lost one hides behind a higher one that was kept, unless a still higher one is lost with it.

A wrong guess: the check was first put in `Pool.recognise`, which also runs inside transactions. It belongs to a new connection.

## What it costs

- Containers that all restart together with their server need one `kestrel deletion resume`.
- One more statement for each heartbeat, connection and write transaction, and a small synced file at most twice a second. Servers that Kestrel runs pay nothing.
- A catalogue that is behind goes on answering, with the access of its backup, until `kestrel restore --in-place`. Closing it would turn each failover that loses one commit into an outage.
