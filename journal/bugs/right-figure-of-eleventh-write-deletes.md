# Registering an early write deletes ten newer ones, and fails

**Known issue (loss).** A registration takes only the ten newest `--no-register` writes of a name. If it states an older one, and they have other bytes, it fails and they are deleted.

**Open.**

**Found by:** an independent test of the last fixes, by a model

**How it shows:** A name is written with `--no-register`, and then ten times with other bytes. A registration with the first one's figures fails, and the ten are deleted.

**Cause:** [The look before it](wrong-figure-deletes-early-write.md) finds a path that may be right, but the registration takes only the ten newest. They fail its check.
The look's first form refused that call. [Widening it](ten-tries-let-wrong-figure-delete.md) brought back what happened before there was any.

**Tried:** Nothing, for lack of time. The registration should take the path that the look has found.

**Test:** `tests/known/roots/right-figure-of-eleventh-write-deletes.py`.
