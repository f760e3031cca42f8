# A tape's heirs take a disk's copy too

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** A rule kept two copies at a site's disk and tape. Both drains were blocked, and were repeated with `--move-rules`, the tape's first. The rule was OK at two tapes, and the disk copy was deleted.

**Cause.** The fix of [its mirror image](disks-heirs-take-tape-copy-too.md) bounded only a clause's disks.

**Fix.** The rule of [tape-copy-follows-disks-heir](tape-copy-follows-disks-heir.md) holds for both media. A removed disk whose only heirs are tapes counts as a tape.

**Cost.** The rule is stuck until the disk has heirs too. One that is on two tapes already stays there until `kestrel rule move`.

**Test.** `tests/catalogue/test_unasked_moves.py`: `test_a_tapes_heirs_take_no_disks_copy_of_old_or_later_data`.
