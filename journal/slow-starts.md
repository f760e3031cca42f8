# Slow starts on many cells

Runs on [16](sixteen-cells.md) and [36 cells](nine-hundred-million.md) began with 30 to 50 s of slow or failing calls. This is what their logs and the code show. No change's gain was measured apart.

## Failed uploads
`Conflict` was [another caller's hang-up](bugs/hang-up-fails-other-uploads.md). A test shows that path, and both runs that had it also had uploads that timed out.

We found no path by which an acknowledged dataset gives `DataIdentifierNotFound`. The load begins to upload 3 s after it has asked for a dataset, answered or not, and did not record the answer.
So we infer that those datasets were late or never made. The load now reports a breach if a dataset that was acknowledged to the same part of it is not found.

## New connections
On 36 cells, the one that [ran out of connections](bugs/too-few-connections-for-many-api-processes.md) spent 0.4 of its 1.8 working sessions on asyncpg's query about types.
On loopback that query took 17 to 21 ms of a new backend's 28 to 34 ms of CPU. A pool now asks once, until its server is restarted. We had suspected SCRAM in Python, but asyncpg 0.32 leaves that to OpenSSL.

## Parts
At K = 300 each new part of the busiest dataset held its gate for 0.2 to 0.45 s, and the uploads for all further parts waited.

| Option | |
|---|---|
| All parts in one crossing | Not built. Parts follow one after another, and share the home's connection |
| Each steward takes the parts that its cell is due | Not built. One large call makes a dataset seem busy, and a part is never given up |
| **Uploads go to the parts that exist, and set off the next** | Chosen. The home bears more for the first seconds, and the last part may stay empty |

The mix's uploads alone, on four cells of a shared machine, spread so at K = 11, with no failed call and a clean check.
K = 24 collapsed twice, at load averages of 100 to 190, where the two registrars got 0.7 and 0.1 cores. The old code was not run beside it.

## Not mended
- **Look-ups stall for 1.3 to 1.4 s when a store is found down.** We suppose that this is every process reading every cell's grid anew. On a new connection one reading took 5 to 7 ms of the process, and 8 to 9 ms of the server.
- **The look-ups' tail.** They do not queue for a connection behind writes, and a calm cell opened under 50 in 20 s. The directory's waits for `WALWrite` come to about 1 ms a statement.
  In each of the 18 measured spans of 10 s, some VM of the load, the API or the catalogue lost 22 to 40% of its time to its host.
  Within the three runs, the p99 followed the mean loss with correlations of 0.6, 0.6 and 0.3. With six points each, that proves nothing.
