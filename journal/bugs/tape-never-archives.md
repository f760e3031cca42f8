# A rule never left a tape store that took its files and never archived them

**Found by:** a reading of the code, by a model

**How it showed:** In the test. The rule stayed REPLICATING with no error, while its files were written to the same buffer again and again.

**Cause:** Each new writing has a new task, so nothing knew for how long the file had waited.

**Fix:** The first failed archival of a file at a store is recorded in `unarchived`, for as long as a rule waits for it there. Once a second
writing has failed too, the rule is STUCK. It leaves when `transfer.relocate_after` has passed since the first failure, as from a store that
fails a few files. A sole copy moves no rule, since it could be copied nowhere.

**Cost:** A table, which the evaluator reads again and again while it has rows. A store that reports no failure is left only after twice
`verify.archive_deadline`, 6 days by default. The abandoned copy stays in its buffer until it is archived or has failed, and is then deleted.

**Test:** `tests/transfers/test_leaving_stores.py`, `test_a_rule_leaves_a_tape_store_that_takes_its_files_and_never_archives_them`, which failed
without the fix, and `test_one_failed_archival_moves_no_rule`.
