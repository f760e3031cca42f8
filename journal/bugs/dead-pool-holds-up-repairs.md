# A dead pool fills the verifier's room for probes, so replicas that are reported lost on that store's healthy pools stay listed for minutes, and ever longer

**Known issue (stuck or slow).** A dead pool fills the verifier's room for probes, so replicas that are reported lost on that store's healthy pools stay listed for minutes, and ever longer.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** A dCache has 1,200 files on a dead pool, and a rule that kept them elsewhere ends. Each failed witness queues a probe. A replica on a healthy pool is then removed, and reported with `kestrel replica suspect`. In the first half minute it is copied again within a second. From 50 s on it stays listed, and is not copied in 60 s. In one run of 7 minutes, such reports waited 178 to 233 s, and none from after 187 s had been served by the end.

**Cause.** `daemons/verifier.py` gives probes room for 100 files at a store, in order of urgency and date. `Proofs._unchecked` queues each dead witness as a repair, level with a user's report. Its GET gets four times as long after each silence, up to 640 s (`storage/webdav/slow_reads.py`). Those waits have connections of their own, but keep their places in the `Worker`. Inferred from the code and the queue's length.

**Test.** `tests/known/deletion/dead-pool-holds-up-repairs.py`, which `make known` runs.
