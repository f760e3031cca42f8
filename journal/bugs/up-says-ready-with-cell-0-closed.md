# `kestrel up` said that it was ready while cell 0 was closed

**Found by** a model, as a lead from [the tests after 0.4](../testing-after-0.4.md).

**How it showed.** A machine whose cell 0 awaited a restore logged a warning, and ended with "Kestrel is ready". A second `kestrel up --detach` gave no warning at all.

**Cause.** The machine counts as started in that state, since a restore needs its servers. There was one message for both states.

**Fix.** It says that cell 0 is closed, and what to do. With `--json` that is in `closed`. It still exits with 0, so a script can go on to the restore.

**Cost.** With several cells it asks cell 0 once more, for 3 s at most. If that is silent, it says what it said before.

**Test.** `test_a_cell_0_that_is_put_back_to_before_cell_1_and_starts_first_is_closed` in `tests/launcher/test_deployed_cells.py`.
