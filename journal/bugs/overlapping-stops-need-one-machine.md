# After orderly stops a few seconds apart, one particular machine was needed

**Open.** No fix has been tried.

**Found by** an independent test of the fixes to failover, by a model.

**How it showed.** Three machines with the catalogue, the API and the daemons were stopped 2.5 to 3 s apart, the primary first, each with a call under way. The first and the last were started, and no write was acknowledged until the second was too. No data was lost.

**Cause.** `Machine.run` calls `prepare_to_stop` before it stops anything, and the services then take seconds to end. The second machine finds all settled while the primary is still stopping its API. It is then promoted, and its etcd member goes before it has named a standby.

**What may mend it.** Look just before the etcd member stops, and let a machine that has begun to stop say so.

**Test.** `tests/known/failover/overlapping-stops-need-one-machine.py`, an expected failure. It needs root.
