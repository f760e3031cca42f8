# After a take-over, one replacement gave only an asynchronous copy (K8)

**Found by** a review of the documented limits, by a model, and reproduced by an independent test of old and empty disks, by a model.

**How it showed.** The survivor was cut from its one replacement, acknowledged 20 rules, and was lost with them.

**Cause.** The interim named no synchronous standby.

**Fix.** Once a replacement is in step, the heir notes that in its era's record, and from then on every commit waits for either replacement.

**Cost.** Calls get 503 while that one replacement is down, until it or the other runs, or the operator takes over again.

**Test.** `test_an_interim_outlasts_old_and_broken_disks` in `tests/launcher/test_take_over.py`.

**What no fix can reach.** Until the first replacement has joined:

1. Two of three disks are lost, so a write that is acknowledged is on one.
2. If that is lost too, no node has the write. So the survivor must either acknowledge nothing, or risk it.
3. The first is what happens without a take-over. An operator who wants it keeps the API stopped until a replacement has joined.

Making commits wait for `backup.to` would add a disk only where that is set and has outlived the site, and a folder that hangs would stop the catalogue.
`test_what_is_acknowledged_after_a_take_over_outlives_the_survivor` in `tests/known/test_catalogue_nodes.py` is expected to fail.
