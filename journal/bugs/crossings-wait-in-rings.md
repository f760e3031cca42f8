# Eight users who fill spread containers and change rules on them block each other until calls fail

**Open.** No fix has been tried.

**Found by** an independent test of several cells, by a model.

**Kind:** crash or hang. **Promises:** CE1; promises.md: "Writes may stop for at most 30 s in which the catalogue has no fault".

**Trigger:** Plain use, no fault. Three containers with datasets in three cells. Each user attaches two datasets of their own to two containers, adds, moves and removes a rule there, and detaches them. Random births serve only to spread them.

**Expected:** All are answered promptly.

**Got:** Only 66 calls in each run, with a median of 1.3 and 2.2 s. Two and four of them got 503 after 30 s: "Cell 1 of the catalogue is away or too busy: canceling statement due to lock timeout".

**Runs:** 2 of 2. **Control:** Passed. One cell does 4,986 calls in 70 s, the longest in 0.1 s.

**Cause:** By reading: `catalogue/parts/following.py:36`, `:67` and `:115`. `Gate.FOLLOWING` has no common order. Each change begins at its own collection's home, links go from child to container, and rules from container to child. Each ring costs a second, and `db/database.py:321` sends the loser back within 0.4 s, with no seniority.

**Same mistake elsewhere:** `links-wait-in-a-ring` ordered only `Gate.LINKS`.

**A fix to try:** Take all gates in one order of cell and id, or let the oldest crossing win.

**Test.** `tests/known/crossings/crossings-wait-in-rings.py`, which is expected to fail.
