# One client's hang-up failed other clients' uploads with `Conflict`

**Found by:** [the mix on separate machines](../slow-starts.md), 3,645 times in one run and 639 in another. No release had it.

**Cause:** The uploads of one process that miss a dataset's part share one crossing, which borrows its connection for the first of them. When that caller had hung up, its refusal went to them all.
Nothing was saved or lost, but a client does not repeat a `Conflict`.

**Fix:** They share only a 503. After any other failure the next one makes the crossing.

**Test:** `cells/test_loads.py`, `test_an_upload_is_not_refused_because_the_caller_who_was_to_give_its_part_hung_up`.
