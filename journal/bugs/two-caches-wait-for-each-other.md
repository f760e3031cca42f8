# Two full caches waited for each other

**Found by:** an independent test of transfers, tape and caches, by a model

**How it showed:** Each wanted the dataset that the other had evicted, and neither rule got a file.

**Cause:** The evicted replicas were the last disk source of a waiting copy, so their deletions were put off. They counted as room all the
same.

**Fix:** A deletion that was put off counts as room only if it waits for the cache itself, for 10 s if it waits for a witness, and for 10
minutes otherwise. One that is needed as a source never does. A witness that fails is passed over, and tried with more replicas at growing
intervals. The last disk source of a waiting copy is evicted last, and then tape counts as a source that is as good.

**Cost:** A copy may need a recall where it would have waited. A cache may give up more than it needed, once the put-off deletions are made.
A busy witness still holds a cache up for the 2 minutes in which one request is repeated.

**Test:** `tests/transfers/test_cache_room.py`, `test_two_full_caches_can_swap_what_is_also_on_tape` and
`test_a_witness_that_answers_and_fails_neither_stops_a_cache_nor_empties_it`. They failed without the fix, and the reproducing script no longer
shows the bug.
