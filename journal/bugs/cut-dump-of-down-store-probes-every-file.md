# A cut dump had the whole store probed if the store missed a sample probe

**Found by** an independent test of large and odd input, by a model.

**How it showed.** With the store down for 10 s and no file gone, all 199,000 missing replicas were queued.

**Cause.** An exception among the sample's outcomes counted as a loss.

**Fix.** Only a fault that the store reports counts. If over half of the sample gets no answer, [nor does the marker](failing-partition-blocks-all-dumps.md), the dump is judged again later.

**Cost.** That try compares the dump again.

**Test.** `tests/audit/test_lost.py`, `test_a_sample_that_the_store_does_not_answer_is_tried_again`. It failed without the fix.

**Tried or weighed.** Demanding all 300 answers would let one path that the store always refuses hold up its dumps for ever.
