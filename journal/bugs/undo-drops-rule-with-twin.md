# An undo silently left out a rule that had a twin

**Found by** an independent test of deletion, by a model.

**How it showed.** A short rule of the same text had been stated in the window. When it ended, the tape copies were deleted.

**Cause.** The undo, and a lapse, took `DuplicateRule` for success.

**Fix.** The rule always comes back under its id, reworded if need be. Even a twin that lasts as long does not stand in, since it may be a
stopgap that its owner then removes. A subscription's twin now stands in only if it also does not erase, and is as locked.

**Cost.** Both rules use quota until one is removed, and the expression ends in `&*`.

**Test.** `tests/catalogue/test_twins.py`, `test_an_ended_rule_comes_back_beside_a_twin`. It failed without the fix. The reproducing script no
longer shows the bug.
