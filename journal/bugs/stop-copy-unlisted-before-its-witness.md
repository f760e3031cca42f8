# A pause unlisted a stop's copy before any witness was checked

**Found by** an independent test of transfers, by a model.

**How it showed.** A rule was paused while its file lay at a stop, and the origin had rotted. The file counted as lost for 2 s, until the stop's bytes were rescued.

**Cause.** A copy that gave way became a leftover at once, since as a spare one it would have been kept as its rule's source.

**Fix.** It stays listed, with the mark `GAVE_WAY`. The reaper takes such a copy although its rule is not met, and like any other only once a witness has passed.

**Weighed.** Having the origin read first would read each file twice, and shows nothing of a tape.

**Cost.** Until it is deleted, a copy from it can begin, and is then made again.

**Test.** `tests/transfers/test_full_stops.py`: `test_a_copy_that_gives_way_stays_listed_until_its_witness_has_passed`.
