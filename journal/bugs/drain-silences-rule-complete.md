# With cells, a rule that became OK during a drain was never announced

**Found by** an independent check of a record of clients' calls, by a model.

**How it showed.** The rule was complete and the drain done, but no `rule.ok` or `rule.complete` came.

**Cause.** A part is pending until its cell has swept the drained store's rules. That sweep stirred only the rules whose home was there, so the home never looked again.

**Fix.** It stirs every rule that the change concerns.

**Cost.** None.

**Test.** `tests/cells/test_placing_parts.py`, `test_a_drained_rule_is_announced_when_the_last_cell_has_swept_the_store`. It failed without the fix. The find's script still exits with 1, though the history that it prints has `rule.complete`: it reads only the feed's first 1,000 events, which the other rules fill. A copy that follows the cursor passes, and shows the bug in 0.4.
