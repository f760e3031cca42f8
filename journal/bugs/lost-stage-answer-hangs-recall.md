# One lost answer to a stage request hung the recall

**Found by:** an independent test of storage and transfers, by a model

**How it showed:** The request that nobody knew of pinned each bufferful for 6 hours.

**Cause:** The tape API can neither list requests nor take an id from its caller, and pins were long.

**Fix:** Pins begin at 2 minutes. Before one can run out, the request is replaced by one that pins four times as long, so no file is
recalled for ever. A task that has failed twice begins with longer pins.

**Cost:** A lost answer still costs one pin's length for each bufferful of its files. Slow copies cause up to four more requests, and
then one every 3 hours.

**Test:** `tests/transfers/test_pins.py`, `test_a_request_whose_answer_was_lost_holds_the_buffer_only_briefly` and
`test_pins_are_renewed_for_longer_while_their_copies_wait`. Both failed without the fix. The find's script waits 120 s, which is less
than five pins, so a copy that waits 900 s was run: all 60 files arrived after 747 s.

**Why the rest is open:** Any request's answer can be lost, a renewal's too, and only its id can release its pins. So the wait is as long as the
pin, which must outlast a poll and a copy. Pinning only files that have arrived, in a second request, would bound it by one pin in all. That
costs a request for each poll at real tape systems, and was not tried.
