# For lack of quota on tape, a drained dataset joined its sibling on disk

**Found by** the model that [made tapes counted in one place](changed-heir-sends-tape-copy-to-disk.md), by reading the planner.

**How it showed.** A container's rule for `B|T|U` had one dataset on the disk B and one on the tape T. T was drained, and the account had no quota at the tape U. Both datasets ended at B, and the tape copy was deleted.

**Cause.** When the quota refuses a plan, the planner tries everything in one place. That choice was checked only for its heirs' media.

**Fix.** `Placer.keeps_media` holds it, and the search for a tight fit, to each dataset's number of tapes.

**Cost.** The rule is stuck until it has quota on a tape.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_dataset_with_no_quota_on_tape_does_not_join_its_sibling_on_disk`.
