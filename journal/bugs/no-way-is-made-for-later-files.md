# No way was made for a file that joined after the drains

**Found by** an independent test of the fixes to heirs, by a model.

**How it showed.** Rules for `B|E` and for `C` each placed files alone. B was drained to `E|F` and C to `E`, and both drains finished. A later file got one copy, at E, and the rule for C stayed stuck.

**Cause.** [One rule made way for another](k53-order-of-heirs-sticks-rule.md) only while that one's drain was under way.

**Fix.** It also does so for a file that lacks a lock of a rule which a drain has ever moved.

**Cost.** That rule is stuck until its next try, and the file can be copied twice.

**Test.** `tests/catalogue/test_making_way.py`, `test_way_is_made_for_a_file_that_joins_after_the_drains`.
