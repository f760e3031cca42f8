# A reading that had waited in a store's queue was too old when it ended

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** At a dCache that kept copies waiting for three minutes, no deletion with its witness there could end.

**Cause.** A reading was allowed a minute to begin, and a second for each MB. That had since been lifted for the reaper's own readings, and still held for the verifier's.

**Fix.** [Every proof of a witness heeds doubts and pauses](../witness-proofs.md). A reading is dated by when it was last seen under way.

**Cost.** As for [the paused reaper](paused-reaper-trusts-old-reading.md).

**Test.** `tests/transfers/test_witness_proofs.py`, for each of four ways of proving.
