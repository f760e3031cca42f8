# A paused reaper deleted on a reading of any age

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** It was stopped for 185 s with the rest of the witness in its socket. The witness rotted, and the good copy went.

**Cause.** After a long reading it took a new look at the file, and dated its proof by that.

**Fix.** [Every proof of a witness heeds doubts and pauses](../witness-proofs.md).

**Cost.** One look at the catalogue before each large reading, and one each 7.5 s of it.

**Test.** `tests/transfers/test_witness_proofs.py`, for each of four ways of proving.
