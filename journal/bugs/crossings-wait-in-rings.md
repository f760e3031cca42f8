# Eight users who fill spread containers and change rules on them block each other until calls fail

**Fixed.**

**Found by:** an independent test of several cells, by a model.

**How it showed:** On three cells, eight users got 66 calls answered in 70 s, and some got 503 after 30 s.

**Cause:** Each change takes its gates from its own collection's home outwards, so two can wait for each other in different cells. The loser came straight back, and met the others again.

**Fix:** A crossing gives up after 0.2 s, and those that have given up [try again one at a time](../right-of-way.md). The same load then had 606 calls answered, the longest in 4.7 s.

**Cost:** A crossing that has once waited 0.2 s for a lock may queue for up to 5 s behind unrelated ones. One cell still does about eight times as many of these calls.

**Test:** `tests/cells/test_as_on_one_cell.py`, `test_crossings_that_have_given_up_waiting_do_not_meet_again`. It cannot run without the fix. The tester's script showed the bug before, and does not now.
