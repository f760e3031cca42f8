# A store that spoils large files from tape was never left, and the tape store was blamed

**Found by:** a reading of the code, by a model, while fixing [spoiling-store-never-left](spoiling-store-never-left.md)

**How it shows:** In the test. A file is only on tape, and is too large to read directly. Its rule stays at a store that spoils each copy.

**Cause:** A wrong copy is held against its destination only once its source has been read and found sound. The verifier reads no bytes
when it probes a tape store, so the side stays unclear.

**Fix:** After a wrong copy from tape, the mover [reads the source itself](failing-source-moves-rule.md), beginning while the file is pinned. If it is sound, the task's wrong copies are the destination's fault.

**Cost:** Such a file passes through the mover once for each task. The tape store is named until that reading ends.

**Test:** `tests/transfers/test_leaving_stores.py`, `test_a_store_that_spoils_a_large_file_from_tape_is_blamed`, which failed without the fix.
