# A failover just after a restore left the API neither serving nor dead

**Found by** an independent test of the fixes to backup and restore, by a model.

**How it showed.** In 3 of 6 such restores it logged that it must start afresh, kept its process, and answered nobody.

**Cause.** Its loops were cancelled as a step's task group got an error. The group raised that error in place of the cancellation, and the loop went on alone.

**Fix.** A process notes that it is ending, and no loop survives an error from then on.

**Cost.** None.

**Test.** `tests/operations/test_process_ends.py`.

**Tried, or left.** Not `Task.cancelling()`: before Python 3.13 a task group can leave that set after an ordinary error, which would end a sound loop.
