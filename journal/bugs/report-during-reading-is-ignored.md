# A good copy was deleted although its witness had been reported while it was read

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** The witness rotted in a part that had been read, and was reported. 16 s later the other copy went.

**Cause.** Reports and probes were heeded only for a reading from before the deletion.

**Fix.** [Every proof of a witness heeds doubts and pauses](../witness-proofs.md).

**Cost.** Two more statements for each batch of deletions. A deletion waits for a pending probe of its witness.

**Test.** `tests/transfers/test_witness_proofs.py`, for each of four ways of proving.
