# A rule that places each file alone kept only its first file off other rules' copies

**Found by** a test that was written for [another bug](two-leavers-choose-one-store.md), by a model.

**How it showed.** In a plain drain, all but the first of the files that were evaluated together went to a store where another rule had its copy.

**Cause.** Once one file had its new locks, `Relocking.locks_of` left out the rule's old locks for all files. The others then seemed not to be leaving.

**Fix.** A file keeps the rule's old locks until its own turn.

**Cost.** None.

**Test.** `tests/catalogue/test_copies_stay_apart.py`, `test_rules_of_two_erasures_that_leave_two_drained_stores_keep_apart`, as `never erased`.
Seen to fail without the fix.
