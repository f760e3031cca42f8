# A container's own answer still counted half of a change

**Fixed.**

**Found by** an independent test on three real cells, by a model.

**How it showed.** Clients attached and detached six files in each call. Of 973 answers of `GET /dids/SCOPE/CONTAINER`, 64 had a length that was no multiple of six.

**Cause.** [The first fix](k34-figures-of-cells-are-stale.md) made the first sum whole. The route then counts again, so that each file counts once, and read each part by itself for that.
So did the list of a collection's complete stores, and its sum of `events`. The tests called the sum, and no route.

**Fix.** All three use `parts.read_at_rest`. Under the same load all of 885 answers were whole.

**Cost.** A change in several cells waits for these readings too, which go through up to 200,000 files in each cell.

**Test.** `tests/cells/test_totals.py`: `test_a_container_is_not_shown_with_half_of_a_change_that_begins_after_its_first_sum`, and the test before it. Both failed without the fix.
