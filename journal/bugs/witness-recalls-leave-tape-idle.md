# Deletions whose witness is on tape go at about 17 a second, while the tape is idle

**Open.** No fix has been tried.

**Found by** an independent test of tape, by a model.

**Harm:** broken promise. A disk gets its room back far more slowly than the tape delivers, and rules that need the room wait.

**Promise:** storage.md, Witnesses, which names the tape's speed as the limit of making room; D1.

**Takes:** Plain use, with default settings and one reaper. A dataset of over 500 files is on disk and on tape, and its disk rule ends.

**Expected:** More files are asked for as soon as earlier ones are read. A dataset of 400 files goes in 5 s.

**Got:** About 500 go, and then none for 25 to 36 s, again and again. 4,000 files of 1 kB took 226 s. The tape mounts in 0.3 s.

**Cause:** `verification/tape.py`, `SingleRecalls._make`. Each witness has a stage request of its own, and a reaper may have `MOST_OPEN`, 500, at a tape. Every further file is put off for `LONGEST_WAIT`, 30 s. Nothing wakes its task when the requests end, a few seconds later.

**Runs:** 2 of 2, and once more in the control of `two-reapers-leak-witness-recalls`. The control passed.

**A fix to try:** Come back soon while the store's recalls are ending, as `require_on_disk` does. Better, put a task's witnesses in one request, as the mover does with 500 files.

**Test.** `tests/known/tape/witness-recalls-leave-tape-idle.py`, which is expected to fail.
