# A reworded rule lost its mark when its number of copies was changed

**Found by** a model that read the code, in an independent test of the fixes to drains.

**How it showed.** A rule that a drain had reworded was given two copies, and then one again. Later datasets got one copy for it and another rule.

**Cause.** Any change of clauses by a person cleared the mark that makes rules rivals, though the expression was still the drain's.

**Fix.** The mark stays while the expressions do.

**Cost.** None.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`, `test_reworded_rules_keep_later_datasets_apart_after_a_change_of_copies`. Seen to fail without the fix.
