# A downtime, or a stopped verifier, counted as time in which recalls failed

**Found by** an independent test of the fixes to restores and stores, by a model.

**How it showed.** With a `verify.patience` of 5 minutes, a sole upload's recalls failed for 15 s, and its tape then had a downtime of 330 s. The file was called lost 53 s after that ended. Its bytes stayed.

**Cause.** The attempt at [slowly failing recalls](slow-recalls-never-reach-patience.md) let a spell go on over any gap of up to a day, and counted up to two hours of it, whatever had filled it.

**Fix.** That attempt is undone.

**Cost.** The older bug is open again.

**Test.** `test_a_downtime_is_no_time_in_which_recalls_failed` in `tests/transfers/test_pending_uploads.py`. It failed without the fix.

**Tried, or left.** Telling a slow recall from a gap needs a record of when anybody was looking. As for every look, a gap of under five minutes and half the spell so far still counts.
