# While a rule is short of quota, the reaper deletes the only copy that its `--source` allows, and the rule is stuck for good

**Fixed.**

**Found by:** an independent test of placement, by a model

**How it showed:** A rule with `--source A` was short of quota when the copy at A became spare. That was deleted, and with quota again the rule stayed stuck.

**Cause:** Deletion heeded the source expressions only of rules whose locks were placed.

**Fix:** It heeds those of rules that are short of quota or stores too.

**Cost:** The source stays for as long as the rule is stuck, and [its owner pays for it](paused-rule-keeps-all-copies-for-free.md).

**Test:** `tests/catalogue/test_last_look.py`, `test_the_only_source_of_a_rule_that_is_short_of_quota_stays`. It failed without the fix.
