# A rule never left a dead store if it lacked only an empty file there

**Found by** an independent test of transfers, tape and caches, by a model.

**How it showed.** It stayed STUCK beside a store that was well.

**Cause.** Whether a dataset was whole at a store was judged by its bytes.

**Fix.** Files are compared too, also where datasets are kept together.

**Cost.** None.

**Test.** `tests/transfers/test_leaving_stores.py`, `test_a_rule_leaves_a_store_at_which_it_lacks_only_an_empty_file`. Seen to fail without the fix. The script that showed it now passes.
