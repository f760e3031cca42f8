# A dead disk beside a tape's failing heir leaves files with one copy

**Open.**

**Found by:** an independent test of the last fixes to tapes, by a model

**How it shows:** A rule keeps two copies on `A|B|T`. The tape T is drained to the tape U, which is down or full for long, and the disk A is declared dead. The files stay at one copy though B is free. When U returns, the rule is stuck.

**Cause:** By reading: `tapes_left` in `placement.py` counts both T and U as tape copies to replace. That came with [a fix](full-heir-sends-tape-copy-to-disk.md).

**Why it stays:** It was found too late, and no code was tried. Without that fix the tape copy is deleted after one fault. This takes two, deletes nothing, and shows as stuck.

**Test:** `tests/known/heirs/dead-disk-sticks-tape-drain.py`.
