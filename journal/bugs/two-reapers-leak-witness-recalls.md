# With two reapers, deletions whose witness was on tape stopped for 15 minutes

**Found by** an independent test of tape, by a model.

**How it showed.** About 2,200 of 4,000 copies went, and then none. The status said that no work was waiting.

**Cause.** One reaper asked for a recall, and the other read the witness. The first ended a request only if the tape copy was gone, so each came to have its 500 open. The status left out tasks that were put off with no failure.

**Fix.** A reaper ends a recall once the file has no spare copy left. A deletion that waits for a recall, or for a store, counts as waiting work.

**Cost.** None.

**Test.** `tests/transfers/test_tape_witnesses.py`, `test_a_recall_ends_when_another_reaper_has_used_it` and `test_a_deletion_that_awaits_a_recall_shows_as_waiting_work`.
