# The history of a large old collection always broke off

**Found by:** an independent test at scale, by a model

**How it showed:** The client hung up after a minute of silence.

**Cause:** Pages with no events sent nothing.

**Fix:** Any stream of JSON lines sends an empty line after five seconds of empty pages.

**Cost:** Readers must pass over empty lines, as Rucio's client and Kestrel's do.

**Test:** `tests/api/test_true_answers.py`, `test_a_listing_that_has_long_had_nothing_to_say_shows_that_it_is_alive`. It failed
without the fix. The reproducing script now exits with 0.
