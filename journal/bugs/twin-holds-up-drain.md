# The twin of an upload's rule holds up a drain

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it shows.** A subscription says "one copy at A for 30 days", and an empty dataset has an upload's rule at A. `store drain A --to B --move-rules` moves neither rule,
and reports both as blocking. Nothing is lost. Moving or removing them lets it go on.

**Cause.** Since [an earlier fix](upload-rule-stands-in-then-erases.md), the subscription's rule is made beside the upload's. `draining._redirect` moves no empty rule that has a neighbour.

**Why it is open.** Neighbours that are pinned to the same store share their copy, so both could move. That was not tried: changes to this part of the drain have bred worse bugs.

**Test.** `test_a_drain_moves_an_uploads_rule_and_its_twin_from_an_empty_dataset` in `tests/catalogue/test_twins.py`, expected to fail.

**How it ended.** Fixed by [heirs](../heirs.md). A rule with no files moves like any other. Its test is no longer expected to fail.
