# A silent cell stopped uploads into datasets that had no part in it

**Fixed.** No release has it.

**Found by** a model that tested several cells.

**How it showed.** With cell 2 frozen, `kestrel upload` into an existing dataset of cell 1 hung. So did `store list` and `store show`.
`store set`, `register` and `download --site` begin with the same call.

**Cause.** The upload makes a dry run of its rule, which read the account's use in every cell. `GET /v1/stores` needed every cell for its totals.

**Fix.** A dry run that cannot read all cells is judged by its own cell's allowance, and gets a 503 only beyond that. Stores are listed without totals, as in the status.

**Test.** `tests/cells/test_rule_routes.py`: `test_a_dry_run_needs_a_silent_cell_only_beyond_its_own_allowance`.
`tests/cells/test_views.py`: `test_stores_are_listed_without_totals_while_a_cell_is_silent`.
