# A drain and `store remove` overlooked a rule's source

**Found by** a model that read the code.

**How it showed.** A rule that might copy only from the store could never copy a file again.

**Cause.** Both looked only at where rules keep copies.

**Fix.** A drain with `--move-rules` adds its destination to such a source. A removal is refused while a rule has no other source, and names
the rule.

**Cost.** An index on the rules that have a source.

**Test.** `tests/catalogue/test_leaving_for_good.py`, `test_a_store_is_not_removed_while_it_is_a_rules_only_source` and
`test_a_drain_that_moves_rules_lets_them_copy_from_where_the_data_went`. Both failed without the fix.
