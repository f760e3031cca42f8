# A clock that stepped ahead again and again ended an undo window early

**Found by:** the manual listed it as a limit, and a model showed it on real processes.

**How it showed:** With a clock that gained 5 s every 3 s, a window of 180 s ended after 75 s. One that was only set 8 s ahead and back, in turns, halved it.

**Cause:** The catalogue counted up to 10 s of each step ahead, and nothing of a step back. SQL has no steady clock.

**Fix:** Each process times the catalogue's count by its own steady clock, and reports the gain. Beyond 10 s in all, the catalogue's clock slows down until it has repaid the rest.

**Cost:** While it repays, every wait is longer by as much, a retry's included, and the grid is read again every 2 s. A machine that is frozen with its steady clock costs up to 10 s in that way.

**Test:** `catalogue/test_clock.py`, `test_a_clock_that_steps_ahead_again_and_again_gains_only_seconds_in_all`. It failed without the fix.

**Not chosen:** Setting the clock back, which would disorder stamps, or stopping it, which would hide a dead worker meanwhile. The first form repaid every step ahead in full, and so counted only 113 of 180 s under a clock that wobbles.
