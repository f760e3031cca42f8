# The upgrade's mark is cleared by an import that did not record everything

**Open** in part.

**Found by:** an independent test of the fixes to uploads and the import, by a model, with a mock Rucio.

**How it showed:** After an import by 0.2, the first repeat failed for one account, or found a limit higher in Kestrel. The next put back a limit that had been removed, and exited with 0.

**Cause:** Any run that reaches its end clears the mark, and a value with no record then counts as new in Rucio.

**Fix:** A limit that is higher in Kestrel is recorded too. It costs one call, once.

**What is left:** An account or a store that could not be read. Keeping the mark until all are read was considered and not tried: one that always fails would keep it for good, and nothing new would be taken for the other accounts. It needs a mark for each.

**Test:** `audit/test_import_again.py`, `test_a_limit_that_was_raised_across_the_upgrade_and_then_removed_stays_away`, which failed without the fix. `test_nothing_is_undone_for_an_account_that_the_first_repeat_could_not_read` is an expected failure.
