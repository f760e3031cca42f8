# Calls got 500 while several cells were upgraded

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** `UnknownSchema` reached callers between the migrations of cell 0 and another.

**Cause.** Only the API's own loops took that error for an outage.

**Fix.** The pool does: a cell that lacks a migration is away.

**Cost.** None.

**Test.** `tests/cells/test_visits.py`: `test_a_cell_that_has_yet_to_migrate_is_only_away`.
