# The upgrade's mark is cleared by an import that did not record everything

**Fixed.**

**Found by:** an independent test of the fixes to uploads and the import, by a model, with a mock Rucio.

**How it showed:** After an import by 0.2, the first repeat failed for one account, or found a limit higher in Kestrel. The next put back a limit that had been removed, and exited with 0.

**Cause:** Any run that reaches its end clears the mark, and a value with no record then counts as new in Rucio.

**Fix:** The mark is gone. Each account, store and rule has a record of its own, and one that exists without a record is only compared and recorded. So it does not matter which command made it, nor which others could be read. See [the import](../import.md).

**Test:** `audit/test_import_again.py`, `test_nothing_is_undone_for_an_account_that_the_first_repeat_could_not_read`, which was an expected failure, and `test_nothing_is_undone_at_a_store_that_the_first_repeat_could_not_read`.
