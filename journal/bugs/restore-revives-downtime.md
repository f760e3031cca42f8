# A restore put a store back into a downtime that had ended, and dropped one that had begun

**Found by:** the wide fault test, with seed 31001 and [probably 41001](../fault-testing/runs.md#wider-faults), and a reading of the code, by a model.

**How it showed:** After a restore to a moment in a downtime with no end, `kestrel recover` and `kestrel deletion resume` succeeded, and the files
that were only at that store had no listed replica, for good. The only signs were "1 store change" among the losses, which the manual
leaves to the operator's choice, and a notice in the status. The reverse is worse: a downtime announced since the backup was dropped, so Kestrel would again
believe that store's "not found", and count its replicas as the good copies that let others go.

**Cause:** Downtimes were restored like the rest of a store's row. But they tell of the site as it is now, and the backup's word on that is out of date.

**Fix:** Before the swap, each store gets the downtimes of the replaced catalogue or, in a cluster that has not seen the backup's end, of that end.
If neither can say, the backup's stay, and the restore names each store that is in one, with the command that ends it.

**Cost:** A restore no longer undoes a mistaken change of downtimes. One command does.

**Test:** `launcher/test_restore_keeps.py`, `test_downtimes_are_the_present_ones_and_not_the_backups`, and `launcher/test_restoring_further.py`,
`test_a_new_cluster_takes_downtimes_from_the_latest_moment_that_it_reads`. Both failed without the fix. Seed 31001 then passed, with its moment in a downtime again.

**Tried:** At first this was put down to the test's operator, who did not make the lost changes to stores again.
