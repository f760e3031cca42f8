# A reworded rule lost its mark when a timed clause ended

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** Two rules that drains had reworded each had a clause with a lifetime. After those ended, later datasets got one copy for two.

**Cause.** Any change of clauses but a drain's cleared the mark that makes rules rivals.

**Fix.** The end of a clause keeps the mark as it is.

**Cost.** None.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`, `test_reworded_rules_keep_later_datasets_apart_after_a_clause_has_ended`. Seen to fail without the fix.
