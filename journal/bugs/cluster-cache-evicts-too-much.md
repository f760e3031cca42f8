# A cache at a full XRootD cluster evicted at every try

**Found by:** a reading of the code, by a model

**How it showed:** A real redirector went on refusing writers for 580 s after its server's disk was emptied. In the test, each such refusal evicted the file's size again.

**Cause:** A redirector asks its servers for their free space only every 10 minutes, by default.

**Fix:** On a redirector's word, room is made for a file once in 630 s. Each round asks for twice as much, since the servers may be far below `cms.space min`.

**Cost:** A cluster that is asked more often still gets 630 s between rounds. One that stays full for another reason is emptied within hours, as it was.

**Test:** `tests/transfers/test_cache_room.py`, `test_a_copy_that_a_redirector_keeps_turning_away_has_room_made_once`, which failed without the fix, and
`test_a_cache_gives_its_redirector_time_to_hear_of_the_room`. The refusal is injected in both.
