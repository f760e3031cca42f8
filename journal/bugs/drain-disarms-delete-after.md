# After a drain, "delete after" waited for ever

**Found by** an independent test of deletion, by a model.

**How it showed.** The erasure waited for the upload's own rule, which a drain had moved.

**Cause.** Any change of clauses cleared the mark of an upload's rule, also a drain's.

**Fix.** A drain uses `revision.redirect`, which keeps the mark.

**Cost.** None.

**Test.** `tests/catalogue/test_twins.py`, `test_a_drain_moves_rules_that_become_twins_and_each_stays_the_uploads`. It failed without the
fix. The reproducing script no longer shows the bug.
