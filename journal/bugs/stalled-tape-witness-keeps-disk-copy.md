# A spare disk copy stayed while one tape stalled, though a second tape was well

**Found by** an independent test of operators' repairs, by a model.

**How it showed.** The tape that was written last accepted recalls and ended none. The disk copy never went.

**Cause.** The reaper turned to the next witness only after failures, and a recall that waits is none.

**Fix.** A tape that has had requests and brought no file for `transfer.relocate_after` comes last, until it brings one. That is the mover's measure too. If all of a file's tapes are so, all are asked.

**Cost.** A second recall for such files. Each reaper learns of the stall by itself, and forgets it at a restart.

**Test.** `tests/transfers/test_tape_witnesses.py`, `test_another_tape_bears_witness_while_one_brings_nothing`.
