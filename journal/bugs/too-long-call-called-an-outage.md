# A call that ran out of time was told to try again

**Found by** `test_work_that_runs_out_of_time_is_not_repeated_or_called_an_outage`, once, with three cells on a busy machine.

**How it showed.** A look-up of 1,000 names waited for a lock in cell 1, and got 503 instead of 422. Repeated at a load of 70, two calls of eight did.

**Cause.** Only one of the names existed, so it went into a batch, which may take 2 s. The test gives the server the same limit.
If the server ended the session first, or in the same turn of the loop, the batch counted as having lost its connection. It was repeated whole until the patience ran out.
With the real limits, that takes a late API or a lost connection.

Reading the code showed a second way. The 422 came only with the next try, and there is none after 30 s. So a call that had first waited 10 s for its turn got 503 every time.

**Fix.** A batch that loses its connection after its time has overrun too. A call that has run out of time is refused at once, unless it may have committed.
The same look-up then got 422 in 25 calls of 25.

**First guess.** We suspected the look at the session in `db/stalls.py`. A trace showed that the failing calls never got there.

**Cost.** None.

**Test.** In `tests/api/test_stalled_sessions.py`: `test_a_batch_that_the_catalogue_ends_after_its_time_is_broken_up_and_not_repeated` and `test_it_is_refused_although_no_time_is_left_for_another_try`.
