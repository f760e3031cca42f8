# After a take-over, one replacement gave only an asynchronous copy (K8)

**Found by** a review of the documented limits, by a model, and reproduced by an independent test of old and empty disks, by a model.

**How it showed.** The survivor was cut from its one replacement, acknowledged 20 rules, and was lost with them.

**Cause.** The interim named no synchronous standby.

**Fix.** Once a replacement is in step, the heir notes that in its era's record, and from then on every commit waits for either replacement.

**Cost.** Calls get 503 while that one replacement is down, until it or the other runs, or the operator takes over again.

**Test.** `test_an_interim_outlasts_old_and_broken_disks` in `tests/launcher/test_take_over.py`.

**What no fix can reach.** Until the first replacement has joined there is only one disk. Serving from it is what a take-over is for.
