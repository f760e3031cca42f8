# A damaged tape copy that was declared lost is listed again unread

**Fixed.**

**Found by:** an independent test of uploads, by a model

**How it showed:** Two seconds after the declaration it was "found on tape", and its owner's repeat sent nothing.

**Cause:** The rescue took a tape replica that had once been listed back on its cached checksum.

**Fix:** That shortcut is gone: it is recalled and read.

**Cost:** One recall.

**Test:** `tests/transfers/test_evidence.py`, `test_only_a_reading_clears_a_doubt_about_a_tape_copy`. It failed without the fix.
