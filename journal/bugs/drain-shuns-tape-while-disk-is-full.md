# A drain to a disk and a tape waited for the full disk

**Found by** a model's reading, in an independent test of drains.

**How it showed.** With `--to 'B|T'`, last copies that no rule wants waited for room at the disk B, and the drain never ended.

**Cause.** Their rules left out the other medium as long as any store of their own took rules, full or not.

**Fix.** Each file gets the narrowest expression that has room for it. A drain's rule that has run out of room, and whose copy has not begun, ends and is stated again. Room that comes back ends no rule, so nothing swings.

**Cost.** A disk that is full only for a while sends some last copies to the tape that the operator named.

**Test.** `tests/catalogue/test_unasked_moves.py`: `test_last_copies_go_to_the_drains_tape_if_its_disk_is_full`.
