# One destination that queued its copies stopped all recalls from a tape store

**Found by:** an independent test of transfers, tape and caches, by a model

**How it showed:** Another account's 20 files had not come after 240 s.

**Cause:** Pins were given back only for a destination that was down.

**Fix:** The cause no longer matters. If staged files have waited 30 s while copies to their destination were tried and none got on, all its
requests are ended and their copies stopped. One file at a time is recalled until some copy there gets on
(`decisions/scheduling/stalls.py`).

**Cost:** Those files are recalled again, and lose their places in both queues. So that a store with a long queue gets more than trials, its
patience then grows to twice what the trial waited, by at most four times, for 6 hours. A destination that trickles keeps its pins.

**Test:** `tests/transfers/test_pins.py`, `test_a_destination_that_takes_no_copies_keeps_neither_the_buffer_nor_the_turn_of_others`. It
failed without the fix.
The reproducing script gave 17 s, for a queue and for 429s.
