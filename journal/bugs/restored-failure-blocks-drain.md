# After a restore, a drain was called blocked by a failure from before the backup

**Fixed.**

**Found by** the test of upgrades with a drain in progress, on an idle machine. On a busy one the wait had passed before the test asked.

**Cause.** A restored cluster's deletions wait until it has [claimed the stores](../markers.md#claiming-the-stores). A task that only waits keeps its last failure,
so `store drain --wait` gave up on an error that the replaced cluster had met, at a store that was well again.

**Fix.** A restore forgets the failures of deletions. One that still fails says so at its next try.

**Not chosen.** Forgetting a failure whenever a task only waits would hide a store that keeps failing, if its tasks wait in between.

**Test.** `test_after_its_dump_is_restored_into_a_new_cluster` in `tests/launcher/test_unfinished_work.py`, which fails without the fix.
