# A witness that has been reported since its reading is still believed

**Known issue (loss).** If a large or tape copy rots within three minutes of being read, the file's only other copy can be deleted, even after a reader has reported the rotten one.

**Status: open.**

**Found by** the simulation, by a model: one seed of about 150, in a story that later changes have since altered.

**How it showed.** A file was on two disks and a tape, and its rules ended. The tape was read at 52 s, so that one disk's copy could go. It rotted at 55 s, and was reported at 65 s.
At 75 s the reaper deleted the other disk's copy on that same reading. At 76 s the probe found the tape's copy bad.

**Cause.** `sparing.read_lately` takes any reading since the deletion was queued, for three minutes. [The promises](../../docs/promises.md) assume that nothing rots meanwhile, and the simulation's judge allows only 15 s.
But here Kestrel had been told. A report only queues a probe, and leaves the replica's `read_at` as it was.

**Not fixed.** A report could void the reading. Anyone may report, so that must not let users force recalls or hold deletions up without limit.

**Test.** `tests/known/test_stores_and_copies.py::test_no_copy_goes_on_a_reading_of_a_witness_that_has_been_reported_since`.
