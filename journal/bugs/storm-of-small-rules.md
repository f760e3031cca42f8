# 600,000 rules that changed at once stopped the announcing of all states

**Found by:** an independent test at scale, by a model

**How it showed:** When their store came back, no state was announced again.

**Cause:** They became one row of `stirred`, and the announcer took whole rows.

**Fix:** A row has at most 1,000 rules, and a batch ends at the row that brings it to 1,000. The migration divides longer rows.

**Cost:** Others' announcements still wait their turn behind such a storm.

**Test:** `tests/catalogue/test_wide_containers.py`, `test_rules_that_are_stirred_at_once_are_announced_in_bounded_batches`. The
reproducing script no longer shows the bug.
The test that is named was seen to fail with the fix taken out.
