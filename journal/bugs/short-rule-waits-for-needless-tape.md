# A rule that lost its disk during a move between tapes waits for a tape that it does not need

**Found by** the model that [made tapes counted in one place](changed-heir-sends-tape-copy-to-disk.md).

**How it shows.** A rule keeps two copies on `A|T|U`, at the disk A and the tape T. T is drained, and some files reach U. A dies, and no disk is free. When A gets a disk as its heir, the rule stays stuck and asks for a tape. The files keep their copies at T and U.

**Cause.** The rule's record then has only U, and both tapes hold data. So would they if it had kept its copies at T and U, and then a disk would cost a tape copy.

**Tried.** Asking for no more tapes than the rule names settled only some cases. Taking every heir for the last drained tape's [lost tape copies](second-tape-drain-goes-to-disk.md).

**Fix.** [Each rule stores its number of tapes](../number-of-tapes.md), so a short record needs no guess.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_disk_that_comes_late_replaces_one_that_died_during_a_move_between_tapes`.
