# A rule stays stuck at a tape that is closed for writing

**Fixed.**

**Found by:** an independent test, by a model

**How it showed:** A rule's tape was set to `--no-write`. Later files stayed stuck past `transfer.relocate_after`, although the rule allowed another tape.

**Cause:** Only sickness had a date, so only a sick store was ever given up.

**Fix:** Each cell dates a closure, and `leaving.hopeless` counts it like a sickness. A store that is closed at the upgrade counts from then.

**Cost:** A rule that keeps a dataset together moves all of it.

**Test:** `tests/transfers/test_unwilling_stores.py`, `test_later_files_go_to_another_tape_once_the_chosen_one_has_long_been_closed`. It failed without the fix.

**Also weighed:** Going by the tasks' age would move an old backlog at a closure of one minute.
