# A saved upload stayed listed at the store that lost it

**Found by** an independent test, by a model.

**How it showed.** After a power cut, an upload that a guard copy had saved stayed listed at the store that lost it. Readers got 404 there.

**Cause.** A replica is listed before it has settled if its file is safe elsewhere. It then waited for a reader, the scrubber or an audit.

**Fix.** The transaction that lists a new replica at a disk that does not sync also queues a `recheck`, due when it has settled. See [the design](../whole-answers.md).

Two earlier fixes stay, since they find most losses in seconds and not minutes. When such a disk comes back from being down, its young replicas are checked (`verification/returns.py`).
And up to 20 are sampled every 5 s, of which one that is missing starts the same checks (`verification/unseen_cuts.py`).

**Cost.** One request for each such replica. A small loss shows only at the end of the settling time.

**What it does not see.** It reads no bytes. A replica that keeps its size and its cached checksum is found like any other rot.

**Test.** `tests/transfers/test_returning_stores.py`, `test_each_loss_that_no_sample_sees_is_unlisted_once_it_would_have_settled` and the next.
