# A download replaced a link whose target was away

**Found by** an independent test of the clients, by a model.

**How it showed.** Without `--overwrite`, a dangling link with a file's name was replaced by the file.

**Cause.** Both looks at the name followed links, and took "not found" for a free name.

**Fix.** They look at the name itself. It costs nothing.

**Test.** `tests/cli/test_single_failures.py`, `test_a_link_whose_target_is_away_is_replaced_only_on_request`.
