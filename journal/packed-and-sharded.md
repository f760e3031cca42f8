# Packed rows and shards

**Status:** its choice of plain rows was [reversed](one-row.md). Shards are not built.

**Problem.** On separate machines an 8-core primary ends K at about 120, and the goal was 300
([thousand-stores.md](thousand-stores.md)). [The first prototypes](schema.md) had timed packed rows only on large batches of
one kind of work, and shards never.

**Method.** [compare.py](packed-and-sharded/compare.py) replays the catalogue's side of the mix: look-ups, the two halves of an
upload, locking, the two halves of a copy, unlocking, and the two halves of a deletion. Each holds its files, reads them,
decides in Python, and writes rows, counters, queues and events in one statement, as Kestrel does. All designs get the same
calls, and must end with the same replicas and locks as a model in memory. There are a million files, and each server has
64 MB of buffers.

| Design | What it is |
|---|---|
| Plain | Today's rows |
| Packed | A file's replicas and locks as one opaque value in a narrow row. The row lock is the hold. No packing costs PostgreSQL less |
| Wide | The same value in the file's own row |
| 2 or 4 shards | Plain rows, by a hash of the name, with queues and counters on each shard. A batch is cut up. Stating or ending a rule writes to every shard |
| 4 shards, routed | A batch is filled for each shard, so calls wait four times as long, or each shard has its own processes |

Small batches have 4 look-ups, 2 uploads or 30 copies, which was a guess at the product's. It has since come to merge
uploads far more. Large ones are eight times as big.

**Results,** for one second of K = 1. CPU is the range of three runs on noisy VMs; the rest hardly varied.
[results.txt](packed-and-sharded/results.txt) has them all.

| | Small batches: commits | CPU ms, busiest server | all servers | Large: commits | busiest | all | WAL KB, small | Buffer misses | Bytes a file |
|---|---|---|---|---|---|---|---|---|---|
| Plain | 58 | 20-35 | | 10 | 8-16 | | 103 | 237 | 795 |
| Packed | 58 | 17-35 | | 10 | 8-10 | | 127 | 231 | 522 |
| Wide | 58 | 15-30 | | 10 | 7-8 | | 123 | 106 | 434 |
| 2 shards | 89 | 19-26 | 37-51 | 19 | 6-14 | 12-27 | 115 | 182 | 795 |
| 4 shards | 153 | 16-22 | 64-86 | 39 | 5-12 | 21-45 | 140 | 117 | 794 |
| 4 shards, routed | 66 | 9-12 | 35-46 | 18 | 3-7 | 12-26 | 119 | 117 | 794 |

- **The transaction is what costs, not the row.** Larger batches divided plain rows' CPU by 2 to 4. No change of layout did as much.
- **Packed rows** took from 12% more CPU to 15% less in five of six pairs, and 41% less in one. They save a third of the
  disk and write a fifth more WAL. The name index and two rows still have to be read, so they miss the cache as often.
- **Wide rows** halve the misses and nearly halve the disk, for 10 to 50% less CPU. They are the design for a catalogue that is
  short of memory. The price is that SQL can no longer read a replica: listings by store, dump comparison and `kestrel check`
  would decode every row, and a file with thousands of locks is rewritten whole for each.
- **Four shards that cut up batches** took a quarter to a half off the busiest server in five of six runs, for two to four times the CPU
  in all, and twelve machines in place of three.
- **Routed shards** divided the busiest server's work by 2.3 to 3.6. That would carry about K = 300, by extrapolation only.

**What this leaves out.** Transactions run one at a time, with no standby, so it shows neither waits for holds nor contention for
the WAL, and those mark the real collapse. The shards' hard parts are missing too: quota across shards, a rule's pending rows
when one shard is down (every rule then waits for every shard), datasets and containers, erasure, one ordered event feed, and
backups that agree. Each of those is a single transaction today.

**Choice: plain rows on one primary.** Memory was not what stopped it ([larger-than-memory.md](larger-than-memory.md)), and 8 cores
already carry about the target's burst of K = 100. Try a primary with more cores and fuller batches first; neither has been run.
If K = 300 is still needed, only routed shards promise it. If the disk or the cache runs short, wide rows are the answer.
