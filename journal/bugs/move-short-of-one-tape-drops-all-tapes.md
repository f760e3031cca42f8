# A move that was short of one tape gave up all

**Found by** a model that tested 0.6.

**How it showed.** A rule at two tapes, one of them draining, was moved to `*`. It went to two disks, and the copy on the healthy tape was deleted.

**Cause.** A number of tapes that could not be met fell straight to the fewest.

**Fix.** `planner._setting_tapes` tries each number from the wish down. The answer says when the number falls.

**Cost.** One more plan for each number that is refused. A tape that is closed only for a while still lowers the number for good, now with that note.

**Test.** `tests/catalogue/test_number_of_tapes.py`, `test_a_move_that_is_short_of_one_tape_keeps_the_other`.
