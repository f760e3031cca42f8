# The fault test blamed a drain for a copy that was made after its cancelling

**Found by** the fault test on three cells, seed 70113. It is a bug of the test.

**How it showed.** "Drains are done only when the store is empty" was breached. By the store's log, the file left it 4.7 s before the answer "done". The drain was then cancelled, and a rule copied the file back 1.3 s after that was acknowledged.

**Cause.** The check dates a listing by when its look-up was sent. One was sent before the cancelling, and answered 8 s later with the new copy.

**Fix.** The check leaves out copies that the store's own log dates after the cancelling was sent, unless an answer had listed them before. A second model asked for that exception. Every copy that was there when the drain was called done still counts.

**Test.** The same record, judged again, has no breach. The run was not repeated.
