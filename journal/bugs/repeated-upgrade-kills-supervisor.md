# A repeated upgrade killed the supervisor

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** Both commands failed, and nothing restarted the machine's processes.

**Cause.** The second signal came while the new supervisor loaded its code, and had no handler.

**Fix.** Commands take turns by a lock on the machine's folder, and signal only a supervisor that has its handler. From 0.7 on, one ignores the signal until then.

**Cost.** None.

**Test.** `tests/launcher/test_upgrade.py`: `test_upgrades_that_are_given_at_once_take_turns`.
