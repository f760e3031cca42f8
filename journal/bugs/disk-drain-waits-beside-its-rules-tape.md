# A disk's drain never ended, though its rule allowed a tape

**Found by** the fault test's ordinary workload, run by a model.

**How it showed.** A rule for `OLD|TAPE` with its copy at the disk OLD stayed stuck when OLD was drained. A drain must finish unaided.

**Cause.** [An earlier fix](drain-changes-medium-among-own-stores.md) bound the medium both ways.

**Fix.** A disk copy goes to a disk of its rule, or to an heir, or else to a tape that its rule names. A tape copy still waits for a tape.

**Cost.** Such a copy must be recalled to be read, as its rule allowed.

**Test.** `tests/catalogue/test_unasked_moves.py`: `test_a_drained_disk_copy_goes_to_its_rules_tape_only_for_lack_of_a_disk`. It replaces the case that demanded the wait.
