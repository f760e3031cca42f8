# A disk's heirs take a tape's copy too

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** A rule kept two copies at a site's disk and tape. Both drains were blocked, and were repeated with `--move-rules`, one after the other. The rule ended at two disks, and the tape copy was deleted.

**Cause.** A clause's heirs are pooled, so the disk's alone could supply both copies.

**Fix.** That of [drain-to-one-site-drops-tape-copy](drain-to-one-site-drops-tape-copy.md), for each clause by itself, and whether or not its tape is being drained.

**Cost.** The rule is stuck until the tape has heirs too, or can be written again.

**Test.** `tests/catalogue/test_unasked_moves.py`: `test_blocked_drains_that_get_their_heirs_in_turn_keep_the_tape_copy` and `test_a_disks_heirs_take_no_later_copy_from_a_tape_that_stays`.
