# A failed early write at one store forfeits the good one at another

**Known issue (broken promise).** What `--no-register` wrote to two stores cannot be registered at one once its registration at the other has failed, if that store was down then or its bytes could not be [compared first](../../docs/rucio.md).

**Open.**

**Found by:** an independent test of the last fixes to uploads, by a model

**How it shows:** A file is written to A and B with `--no-register`. Its registration at A fails, and then B's good bytes cannot be registered.

**Cause:** Both paths have one id, which ends with the failed file. No fix was tried, since [those to its neighbour](no-register-cannot-be-registered-once-name-exists.md) bred bugs.

**Narrowed:** [A look before the registration](wrong-figure-deletes-early-write.md) now refuses A's bytes without making the file. This is left where that look cannot tell, as when A is down.

**Test:** `tests/known/early/failed-early-write-forfeits-the-other.py`.
