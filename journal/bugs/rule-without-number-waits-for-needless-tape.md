# A rule without a number of tapes can wait for one too many

**Known issue (stuck or slow).** If a rule whose `tapes` is null loses a disk, or has its erasure undone, while it moves between tapes, it can ask for a tape too many. It and its drain are then stuck until it is given other stores.

**Status: open.** It is what remains of [the short rule's needless tape](short-rule-waits-for-needless-tape.md).

**Found by** a model that played random histories beneath rules without a number.

**How it showed.** An old rule kept one copy on disk and one on tape, file by file, with too many files to count. Its tape was drained to another. Meanwhile its disk died, and the only other had no quota.
It then said "The rule keeps 2 on tape", also once there was quota, and the dead disk's copy was not replaced. New words for its disk clause freed it, and gave it the number 1.

**Cause.** A missing store counts as a tape while the file has a tape that it is leaving. The locks do not say that this tape has its successor already. Nor does the record for an undo.

**Not fixed.** The clauses' words would often settle the number. But a tape that has stopped matching, or has passed from one clause to another, would then count as a disk and lose its copy. So it waits.

**Test.** `tests/catalogue/test_number_of_tapes.py`, `test_an_older_rule_asks_for_no_tape_for_a_disk_that_dies_during_a_move_between_tapes`.
