# One lost answer to a stage request hung the recall

**Found by:** an independent test of storage and transfers, by a model

**How it showed:** The request that nobody knew of pinned each bufferful for 6 hours.

**Cause:** The tape API can neither list requests nor take an id from its caller, and pins were long.

**First fix:** Pins began at 2 minutes, and the whole request was replaced by one that pinned four times as long before they could run out. A lost answer still cost one pin
for each bufferful: 747 s for the example's 60 files. A lost renewal cost up to 6 hours for each, since it named the files that were still on tape too.

**Fix:** A recall is two requests (`daemons/mover/pins.py`). One queues the files at the drives, and pins for 15 s. The other names only files that are in the buffer and
still wait for their copies, and pins for 2 minutes, never longer. So the first delays each bufferful by less than a library takes to read one, and the second holds one bufferful once.

Real stores are polled every 30 s, which is longer than the brief pin. Polling them six times as often was rejected, since they look up every file at each poll. A buffer keeps an unpinned file until it needs the room, so a
late poll asks where the files are before it believes an arrival. If they have gone, the recall is made again with longer pins.

**Cost:** At a real store, up to four more calls for each poll that finds new files, and two a minute while copies wait. It was tried only on stand-ins, which drop a file the moment that its pin ends.

**What is left:** One pin. The API gives a request's id only in its answer, lists no requests, and releases only by id. So no caller can end it sooner.

**Test:** `tests/transfers/test_pins.py`, from `test_a_request_whose_answer_was_lost_holds_the_buffer_only_briefly` to `test_pins_are_renewed_while_their_copies_wait`.
