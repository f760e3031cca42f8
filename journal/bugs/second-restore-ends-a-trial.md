# A trial that restored its own backup claimed the real cluster's stores

**Found by** an independent test of the new mechanism, by a model. It was never released.

**How it showed.** A trial refused an upload. After a backup and a restore of its own it took one, and claimed the stores, which pauses the real cluster's deletion.

**Cause.** Each restore replaced `deletion.predecessor` with the URL of the backup's cluster, which was now the trial's own.

**Fix.** It adds to it. Only `kestrel deletion resume` empties it.

**Test.** `tests/launcher/test_two_clusters.py`, the first.
