# After two restores, `kestrel recover` brought back none of the newer files

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** The second restore listed no loss, and `recover` registered 0 replicas.

**Cause:** Both read only the last replaced catalogue.

**Fix:** Both walk all replaced catalogues that are on the server, the newest first. What a later one has erased or detached is
not taken from an earlier one.

**Cost:** `recover` reads each until it is dropped.

**Test:** `tests/launcher/test_restoring_again.py`, `test_a_second_restore_knows_all_that_the_first_replaced`. It failed without
the fixes, at an earlier step than this bug's. The reproducing script is clean afterwards.
