# After a site's drain, new datasets get two tapes and no disk

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** A container's rule kept two copies at a site's disk and tape. After both had been drained, datasets that joined could get two of the tape's heirs.

**Cause.** Only a clause's disks were bounded.

**Fix.** That of [tapes-heirs-take-disk-copy-too](tapes-heirs-take-disk-copy-too.md).

**Cost.** A new dataset waits while no heir of the disk can take it.

**Test.** `tests/catalogue/test_unasked_moves.py`: `test_a_tapes_heirs_take_no_disks_copy_of_old_or_later_data`.
