# One paused rule kept all of a file's old copies, tape too, and nobody paid for them

**Fixed.**

**Found by** an independent test of rules, by a model.

**How it showed.** An account stated a rule for another store, paused it before it copied, and removed its other rules. With limits of 100 kB at a disk and on tape, it kept 400 kB at each, and was charged nothing there.
A stranger's paused rule did the same, and so did a `--source` that had no copy.

**Cause.** `sparing.spare` spares no copy while the file has locks and none is met. `payers.unlocked` billed no copy once the file had any lock. Both expected the copy to be made soon, and a pause has no end.

**Fix.** While any rule lacks a copy of a file, [its copies with no lock are held](../paying-for-waits.md), and count against its owner or keeper. Nothing changes about what is deleted.

**Cost.** A stranger's waiting rule keeps the owner paying, as a held copy does.

**Tests.** `tests/catalogue/test_waiting_copies.py`, and the model in `test_payers_model.py`.
