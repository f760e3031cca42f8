# Disk copies of archived files go 30 times more slowly than the tape delivers, at many times the mounts

**Open.** No fix has been tried.

**Found by** an independent test of deletion under load, by a model.

**Harm:** broken promise. A disk gets its room back at a trickle, and rules that need the room stay stuck. No data is lost.

**Promises:** `docs/storage.md`, Witnesses: room is made "only as fast as the tape delivers", but the limit is Kestrel's. Also D17, B2 and B11.

**Takes:** Plain use, with default settings. Disk rules end on datasets whose only other copy is on tape. New in 0.4 (`d6f741fa`).

**Expected:** About the pace of a rule's recall. Rules recalled and copied 40 datasets of 100 files in 7 s, with 40 mounts.

**Got:** 90 s after those rules ended, 1,600 of the 4,000 copies had gone, with about 390 mounts. That is one file for each round trip of 50 ms.

**Cause:** By reading. `verification/witnesses.py`, `on_tape`, uses `verification/tape.py`, `SingleRecalls`.
- `_make` sends a stage request for each file, and commits it, under one lock for the store. Each is also polled and ended alone.
- Nothing groups them by dataset. A cartridge's queue runs dry between requests, so it is mounted again and again.
- The other files wait 2 s for the lock, and come back after 0.5 s. Each time they are claimed, read and located again, which costs CPU.
- `MOST_OPEN` allows 500 such files at a store, and then puts the others off for 30 s.

**Runs:** 3 of 3. The control, with a witness on disk, deleted all 4,000 in 4 s.

**A fix to try:** Recall witnesses as the mover does, with many files of one dataset in a request. Let the tasks that wait rest. Keep the reading of D17.

**Test.** `tests/known/load/tape-witnesses-recalled-one-by-one.py`, which is expected to fail.
