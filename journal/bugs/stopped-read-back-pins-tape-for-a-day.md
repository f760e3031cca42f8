# A verifier that was stopped as it began to read uploads back pinned a tape's buffer for a day

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** After SIGTERM no upload was read back and no old file recalled, until the store was restarted.

**Cause:** The verifier made many stage requests at once, each with a pin of a day. Those whose answers it had not yet recorded could not be ended by anybody.

**Fix:** It makes a store's requests one at a time, so only one, of one file, is unrecorded at any moment. Pins are as short as
[the movers'](lost-stage-answer-hangs-recall.md): 2 minutes and the time to read the file slowly, and four times as long after each that ran out unused.

**What is left:** Such a request keeps its file's room in the buffer for one pin, as [any whose answer is lost](lost-stage-answer-hangs-recall.md).
In the reproducing script, whose buffer holds one file, recalls stood still for the length of two pins after SIGTERM, four minutes, and then went on.
We did not find out whose the second was. A request may begin while the stop is cancelling the one before it.

**Cost:** A store gets one request for each round trip. A file that is not read within its pin is recalled again.

**Test:** `tests/transfers/test_read_backs.py`, `test_a_verifier_that_is_stopped_leaves_at_most_one_short_pin_unrecorded` and the one after it. They failed without the fix.
