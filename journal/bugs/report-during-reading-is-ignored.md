# A good copy was deleted although its witness had been reported while it was read

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** The witness rotted in a part that had been read, and was reported. 16 s later the other copy went.

**Cause.** Reports and probes were heeded only for a reading from before the deletion.

**Fix.** [Every proof of a witness heeds doubts and pauses](../witness-proofs.md).

**Cost.** Two more statements for each batch of deletions. A deletion waits for a pending probe of its witness.

**Test.** `tests/transfers/test_witness_proofs.py`, for each of four ways of proving.

**Counted cost** (`python -m tests.simulation.costs`), of all the fixes to proofs together: a large deletion takes 874 calls of Python functions, where its limit was 850, and a small one 370.1, where it was 370.
Requests and statements stay within their limits. The two limits in `tests/simulation/test_seeds.py` are now 905 and 385, about 4% above those counts.
