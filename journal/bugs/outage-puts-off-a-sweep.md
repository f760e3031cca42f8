# After an outage of the catalogue, files could wait at a stop for ten times as long

**Found by** the [second check](../checking-0.6.md), with seed 6101: two files of a moved rule still lay at their stop four minutes after they had reached it.

**Cause.** A mover looks now and then at the tasks that cannot run, since their files may have gained a source. After each sweep it rests for ten times as long as that took.
A sweep that an outage broke off was timed from its first try. The cell had been away for 36 s, so the next look was due over five minutes later. Nothing was lost.

That is inferred from the logs' times, since the run's catalogue was not kept. The test shows the same wait.

**Fix.** A review that fails has all open sweeps timed anew.

**Left.** A sweep of over 500 files still counts an outage that is too short to fail its transaction, or a pause of its mover. Capping each round's time would let many large flows keep the mover busy with sweeps.

**Test.** `tests/unit/test_waiting_work.py`, `test_an_outage_of_the_catalogue_does_not_count_as_the_time_that_a_sweep_took`. Without the fix it waits for 300 s.
