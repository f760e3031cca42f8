# The import counted a rule that Kestrel had refused

**Found by:** an independent test of the clients, by a model

**How it showed:** A rule stated anew in Rucio was not imported, the import exited with 0, and copies were deleted.

**Cause:** `DuplicateRule` and `Duplicate` were taken for "imported earlier".

**Fix:** A rule counts only if Kestrel has it under its id. Beside a twin it is stated with brackets around its expression, and
the twin is left alone.

**Cost:** None.

**Test:** `tests/audit/test_import_again.py`, `test_a_rule_that_was_stated_anew_is_imported_beside_the_old_one`. It failed without
the fix. The reproducing script now exits with 0.
