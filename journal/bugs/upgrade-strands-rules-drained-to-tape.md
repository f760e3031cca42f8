# After the upgrade, rules for a removed disk that 0.4 had drained to tape made no new copies

**Found by** an independent test of [a fix](tape-rule-ok-on-disk-heir.md), by a model. It was never released.

**How it showed.** A container's rule was stuck, and a subscription waited.

**Cause.** That fix took the tapes from a disk's heirs, also where the disk was gone and could get no others.

**Fix.** A removed disk with no disk among its heirs keeps its tapes, and a rule keeps a tape that it has used.

**Cost.** None.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_removed_disk_whose_only_heirs_are_tapes_keeps_them`. It failed without the fix.
