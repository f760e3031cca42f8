# A rule never left a dead tape store that had its files in the buffer

**Found by** an independent test of transfers, tape and caches, by a model.

**How it showed.** The rule stayed REPLICATING with no error, and nothing went to the other tape store.

**Cause.** Rules were found, for their state and for relocation, only through their copy tasks. A copy in a buffer has an archive task, which names no rule.

**Fix.** The evaluator counts such copies by rule while a tape store is down (`policy/buffers.py`). The state, the explanation, the status and relocation read that count. A file's own rule no longer takes a buffered copy for a whole one.

**Cost.** A table. The count lags by some seconds, and by more for a large buffer. For one that answers, see [tape-never-archives](tape-never-archives.md).

**Test.** `tests/transfers/test_leaving_stores.py`, `test_a_rule_whose_copies_lie_in_a_dead_tapes_buffer_is_stuck_and_then_leaves`. Seen to fail without the fix. The script that showed it now passes.
