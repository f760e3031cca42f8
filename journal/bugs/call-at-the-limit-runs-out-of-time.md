# A call within the limits ran out of time

**Found by** CI with `--cells 3`, at a load of 200.

**How it showed.** In `test_a_call_at_the_limit_succeeds`, a dry run of 25,000 rules got 422.

**Cause.** A transaction had 20 s whatever the call's size, and a dry run is one transaction in each cell. At a lower load the call took about 16 s.
The look for erasures (`0ed427c2`, `14ecda0b`) adds a look-up of parts, and one statement a cell while nothing is to be erased. That was read, not timed.

**Fix.** A call's own writes have 20 s more for every 5,000 values in its body, up to 120 s, in each cell that they reach. The time for repeats grows alike.
Reads keep the usual time. So do changes of the grid, since a pause of deletion reckons with it.

**Cost.** Such a call can hold its locks and the feed for 120 s, and wait 180 s for an absent catalogue.

**Test.** `tests/api/test_time_for_size.py`.
