# After a drain had widened its source, `subscription apply` brought back removed rules

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** The subscription's rule had a source, which was drained with `--move-rules`. Applying it remade a rule that had been removed.

**Cause.** Matches know a rule by a digest that covers its source, so the reworded one seemed new. This came with the fix of `subscription-apply-does-nothing`.

**Fix.** The subscription keeps the first digest of each rule that a drain rewords.

**Cost.** A column.

**Test.** `tests/catalogue/test_leaving_for_good.py`, `test_a_rule_whose_source_a_drain_has_widened_is_not_new_to_its_subscription`. Seen to fail without the fix. The reproducing script is clean.
