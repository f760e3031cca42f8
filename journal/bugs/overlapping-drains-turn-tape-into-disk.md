# A tape's drain during a disk's turns tape copies into disk copies

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** A rule with the grouping `NONE` kept two copies at `D|T`. T was drained while D's copies were on their way. Of 30 files, 8 ended at two disks.

**Cause.** The lock that was leaving D still counted, so a disk and a tape both seemed to need a successor, for the one free place.

**Fix.** Heirs give a clause no more disks than it names. Among a rule's own stores, a free place goes to a tape first if a tape is leaving and none has taken its place.

**Cost.** None.

**Test.** `tests/catalogue/test_unasked_moves.py`: `test_a_tapes_drain_during_a_disks_keeps_the_tape_copy`.
