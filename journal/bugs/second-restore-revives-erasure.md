# A second restore revived an erasure that had been undone

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** A restore to an early moment, then one to a later: the undone erasure came back, and took the only copy.

**Cause:** A restore compared only with the catalogue that it replaced, and took a name that this had never known for one that had
ended.

**Fix:** Every catalogue replaced since the backup is carried in `restores`, or found by its database's name, and each is asked. A
name has ended only if its row says so. If any spared it, or none knows it, it is spared.

**Cost:** The comparison runs once for each such catalogue.

**Test:** `tests/launcher/test_restoring_again.py`, `test_a_second_restore_knows_all_that_the_first_replaced` and
`test_an_order_that_only_a_dropped_catalogue_knew_is_called_off`. It failed without the fix. The reproducing script is clean
afterwards.
