# Spread datasets that were attached at once blocked each other without end

**Fixed.** No release has it.

**Found by** a model that tested several cells.

**How it showed.** Six clients attached datasets with files in three cells to one container. Four calls ended in 15 s, and none in the last nine. In a longer run, clients gave up with a 503.

**Cause.** Each call took the gate for links in its dataset's home, and then in the other cells. So each cell's gate was held by a call that waited for another's.
A crossing gives up after a second, but the next in that cell's queue then took its place in the ring.

**Fix.** `spreading.hold_links` finds all the cells first, and takes their gates in order. In the trial that first showed it, the clients finished 58 datasets after the third cell had joined, where they had finished 3.

**Test.** `tests/cells/test_parts_races.py`: `test_links_take_their_cells_in_order_so_that_none_waits_for_another_in_a_ring`.
