# A saved upload stayed listed at the store that lost it

**Known issue (wrong answer).** If a power cut shows as no outage and takes a few of many unsettled replicas, they can stay listed until a reader, the scrubber or an audit finds them.

**Open for a small loss that shows as no outage.**

**Found by** an independent test, by a model.

**How it showed.** After a power cut, an upload that a guard copy had saved stayed listed at the store that lost it until its settling ended. Readers got 404 there.

**Cause.** Both copies are listed once the file is saved, and the first was looked at again only when it had settled. A rule's copy is listed unsettled too, and waited for the scrubber or an audit.

**Fix.** When a disk that does not sync comes back from being down, the verifier checks every replica that was listed there within a settling time of the outage (`verification/returns.py`).
For cuts that show as no outage, it asks every 5 s for the size of up to 20 unsettled replicas. One that is missing or short starts the same checks (`verification/unseen_cuts.py`).

**Cost.** One check for each such replica after a cut. Otherwise one read and at most 20 requests in 5 s, or [one to each such store](busy-store-hides-unseen-cut.md), for each verifier.

**What it does not see.** With thousands of unsettled replicas it is a sample, and can miss a small loss. Nor does it read bytes. Those are found like any other lost replica.

**Weighed, and not built.** Listing the first copy only when it has settled would make each upload's rule wait ten minutes.
A look at every replica once it has settled would close the gap. It needs a queue, and one more request for each copy to such a disk.

**Test.** `tests/transfers/test_returning_stores.py`.
