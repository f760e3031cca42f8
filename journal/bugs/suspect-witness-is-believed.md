# A witness that has been reported since its reading was still believed

**Found by** the simulation, by a model: one seed of about 150, in a story that later changes have since altered.

**How it showed.** A file was on two disks and a tape, and its rules ended. The tape was read at 52 s, so that one disk's copy could go. It rotted at 55 s, and was reported at 65 s.
At 75 s the reaper deleted the other disk's copy on that same reading. At 76 s the probe found the tape's copy bad.

**Cause.** `sparing.read_lately` takes any reading since the deletion was queued, for three minutes. [The promises](../../docs/promises.md) assume that nothing rots meanwhile, and the simulation's judge allows only 15 s.
But here Kestrel had been told. A report only queues a probe, and leaves the replica's `read_at` as it was.

**Fix.** A deletion that rests on an earlier reading says so. Under the hold, a report that is newer than that reading puts it off.

**Cost.** It waits for the report's probe, or until the reading is three minutes old. A reading that the deletion makes itself counts whatever is reported, so reports force no recall of their own. Where only the verifier can read the witness, ceaseless reports keep a spare copy.

**Test.** `tests/transfers/test_reported_witness.py`.
