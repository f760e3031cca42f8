# After a take-over, one replacement gave only an asynchronous copy (K8)

**Known issue (loss).** After a [take-over](../../docs/lost-site.md), commits wait only for the survivor's disk until the first replacement is in step, and a checkpoint that is then under way has ended. They are lost with that disk, unless the backup or the replacement has them by then.

**Partly fixed.**

**Found by** a review of the documented limits, by a model, and reproduced by an independent test of old and empty disks, by a model.

**How it showed.** The survivor was cut from its one replacement, acknowledged 20 rules, and was lost with them.

**Cause.** The interim named no synchronous standby.

**Fix.** Once a replacement is in step, the heir notes that in its era's record, and from then on every commit waits for either replacement.

**Cost.** Calls get 503 while that one replacement is down, until it or the other runs, or the operator takes over again.

**Test.** `test_commits_wait_for_the_first_replacement_and_outlive_the_survivor` in `tests/launcher/test_take_over.py`.

**Open: before the first replacement is in step.** While the survivor serves alone, no fix can exist:

1. Two of three disks are lost, so a write that is acknowledged is on one.
2. If that is lost too, no node has the write. So the survivor must either acknowledge nothing, or risk it.
3. The first is what happens without a take-over. An operator who wants it keeps the API stopped until a replacement has joined.

Making commits wait for `backup.to` would add a disk only where that is set and has outlived the site, and a folder that hangs would stop the catalogue.
`test_what_is_acknowledged_after_a_take_over_outlives_the_survivor` in `tests/known/test_catalogue_nodes.py` is expected to fail.

**Open: a busy checkpointer.** PostgreSQL turns the wait on only when that process has read the setting, which it may not do until its checkpoint ends.
With it paused, a commit was acknowledged after the replacement had been in step and was lost. `test_commits_wait_for_the_first_replacement_although_the_checkpointer_is_busy`, in the same file, is expected to fail.

Two ways were weighed, and not built. Naming the replacements from the start, with `synchronous_commit = local` until one is in step, does nothing: each of Kestrel's connections sets that to `on`.
Restarting the survivor at that moment would close the gap, but would end the other replacement's clone, which may have run for hours.
