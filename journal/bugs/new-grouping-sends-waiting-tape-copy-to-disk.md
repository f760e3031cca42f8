# A change of grouping sent a waiting tape copy to disk

**Found by** an independent test of the fixes to tapes and drains, by a model.

**How it shows.** A rule for `A|T` places each file alone, and waits at the draining tape T. After `kestrel rule update --grouping dataset` it is OK at the disk A, and the tape copy is deleted. A healthy tape heir is passed over too.
The other changes of grouping are refused in that state. It shows on one cell and on three, and in b80dae23.

**Cause, by reading.** A rule that placed files alone has no stores on record. So `revision._place_again` gives its units none, and `Placer.tapes_left` is empty.

**Fix.** The change is refused if the rule is not met, a tape that drains or has stopped matching holds some of its data, and the plan uses a disk. A change that moves the rule too goes through.

**Not chosen.** Giving the units those tapes as their stores. By reading, a rule with a second tape that stays would then be held to only one.

**Cost.** The totals do not say whose copy a tape holds. So until it is met, a rule for a disk and a tape is refused too, and so is one on disk whose files another rule has on such a tape.

**Test.** `tests/catalogue/test_waiting_tapes.py`, `test_files_that_wait_on_tape_are_not_grouped_on_disk`. It failed without the fix.
