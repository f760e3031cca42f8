# A restore opened a cell that was still being added, and new rules then got 500

**Found by** an independent test of upgrades, by a model.

**How it showed.** With one node down, `kestrel cell add` waited. A restore then listed the new cell as open, with no daemons, and beside a cell 0 that could prepare no transaction.

**Cause.** A restore took its cells from the plan, and opened each that the backup lacked.

**Fix.** It is refused, before any change, until all servers have restarted for the second cell. An added cell that was never opened stays unopened.

**Cost.** Between the start of that addition and the restart, a restore needs the missing node back, or replaced.

**Test.** `tests/launcher/test_deployed_cells.py`, `test_cell_0_serves_before_a_new_cell_is_started_and_each_follows_the_other_to_a_new_host`, and `tests/launcher/test_adding_cells.py`, `test_no_restore_overtakes_the_restart_for_a_second_cell`.

**Tried or weighed.** Leaving the new cell out. It could then join the catalogue that is about to be replaced.
