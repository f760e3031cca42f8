# A pause of 2.5 s made a busy account's uploads wait for up to 26 s

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** One account started 16 uploads of 100 files a second, and the API was paused in a shared transaction. Calls of the next 20 s waited many times as long as the pause. It is one cause of KH7's standing queue.

**Cause.** A batch that overran was done again with a transaction for each file, and so was every later file of that account until the last was done.

**Fix.** A call's items are done again together, as those of a large call are.

**Cost.** One item that waits for a lock holds up the others of its own call.

**Test.** `tests/api/test_heavy_calls.py`, `test_a_call_whose_batch_was_broken_up_is_done_in_one_transaction`. Seen to fail without the fix. The reproducing script is clean.
