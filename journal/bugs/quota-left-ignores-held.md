# Quota was shown as left that a rule could not have

**Found by:** an independent test of the clients, by a model

**How it showed:** With 95 kB held under a limit of 100 kB, `quota list` said that 100 kB were left, and a rule of 20 kB was refused.

**Cause:** Held bytes had come to count against rules, and the figures still used locks alone.

**Fix:** `quota list`, a rule's answer, Rucio's `bytes_remaining` and the dashboard count them. A new rule's answer leaves out those
that it takes over.

**Cost:** For an account that holds something under a limit, a new rule's answer reads the rule's files, for up to a second. If that is too
short, or a call states over five rules, the figure is too low.

**Test:** `tests/audit/test_adoption.py`, `test_what_is_said_to_be_left_of_a_quota_is_what_a_rule_can_have`. The reproducing script passes.

**Tried and failed:** Counting for every account that holds anything. Each small rule then read its dataset's files, and waited behind
large ones, which `api/test_lengthy_rules.py` showed. Held bytes under a thousandth of a limit are now taken off uncounted.
