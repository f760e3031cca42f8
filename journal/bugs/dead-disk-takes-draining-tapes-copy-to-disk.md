# A dead disk took a draining tape's copy to disk

**Found by** an independent test of the fixes to drains, by a model. It showed three times of three, on one cell and on three.

**How it showed.** A rule for two of `A|B|C|T` has its copies on the disk A and the tape T. T is drained, and the rule waits for a tape.
Then A is drained with `--dead`. Both copies go to disks, the only tape copy is deleted, and the rule says OK. No file is lost.

**Cause.** `Placer._drained` bound [the medium](drain-changes-medium-among-own-stores.md) for none of a unit's copies once any store that it leaves was dead.

**Tried and failed.** Freeing only the dead store's copy from its medium. The tape copy stayed, but the dead one was not replaced, which leaves one copy of two.

**Fix.** `Placer.place` judges every choice at its end: each live tape that the unit leaves unasked needs another tape. If that refuses it, `Placer.salvage` keeps a seat for each copy that can wait, and fills the others with disks.

**Cost.** The rule stays stuck until it has a tape, and so does the tape's drain.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_dead_disks_copy_is_replaced_while_a_draining_tapes_copy_waits`.
