# An undo window ran out while no standby confirmed commits

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** Every call got 503, and the erasure was final as soon as a standby was back.

**Cause.** The heartbeat waited for no standby.

**Fix.** A window counts only time between [receipts](../receipts.md). A receipt follows a fenced commit.

**Cost.** See that page.

**Test.** `tests/cells/test_receipts.py`: `test_a_window_stands_still_while_no_undo_could_commit`.
