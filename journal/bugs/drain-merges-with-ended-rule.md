# A drain moved a rule onto the copy that an erasure kept

**Found by** an independent test of the fixes to undo and drains, by a model.

**How it showed.** Two rules had a tape copy each. One was ended by an erasure, the other was moved by a drain, and after the undo both had the same copy.

**Cause.** A moving rule kept off live locks only, and the kept copy was the cheapest place to go.

**Fix.** The former locks of a rule that may return count like live ones wherever a leaving rule looks for separate copies: for a
reworded rule, for a flexible one, and file by file.

**Cost.** While a store drains, a rule that places each file alone reads the former locks of its files. A drain can be blocked by
an ended rule's copy, as by a live one's. A rule that 0.2 ended [is given a record](drain-merges-with-rule-of-last-release.md).

**Test.** `tests/catalogue/test_undo_model.py`, `test_a_drain_between_an_erasure_and_its_undo_leaves_as_many_tape_copies`.
Seen to fail without the fix. The reproducing script no longer shows the bug.
