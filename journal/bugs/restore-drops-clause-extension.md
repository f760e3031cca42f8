# A restore forgot that a clause was extended, if another had run out since

**Fixed.**

**Found by** an independent test of restores, by a model. A copy that was to stay for 300 days was deleted.

**Cause.** Ends were matched by position, and only if both lists of clauses were equal.

**Fix.** A clause is matched by what it says. One with no match gets the latest end of those that are new, since it may have been reworded.

**Cost.** Such a clause may be kept longer than its owner wants. The rule is listed as changed.

**Test.** `test_all_else_that_people_did_is_kept_or_listed` in `tests/launcher/test_restore_grants_nothing.py`, which fails without the fix.
