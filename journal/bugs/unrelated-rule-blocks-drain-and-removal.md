# A rule that lacked a store for one clause kept every store that its other clauses allowed

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** While T was draining, a locked rule for one copy at T and one on disk blocked the drain and the removal of every disk store.

**Cause.** [The search for rules that need a store](drain-leaves-rule-of-empty-dataset.md) asked whether a rule could be met without it, and not whether it made a difference.

**Fix.** A rule needs a store only if more of its copies have a place with it than without. One that needs two draining stores keeps both.

**Cost.** A search for each copy of a wording that cannot be met.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`, `test_a_rule_that_lacks_one_store_does_not_keep_those_that_it_can_do_without`. Seen to fail without the fix.
