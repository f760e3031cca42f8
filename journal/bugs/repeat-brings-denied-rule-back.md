# A repeat asked again for a rule that had been denied or withdrawn

**Found by** a model that tested approvals.

**How it showed.** The rule waited for approval again, under the same id.

**Cause.** Its id went into `stated_rules` only with an approval.

**Fix.** A denial or a withdrawal records it there as ended.

**Cost.** A statement in each of those, and a row until `rules.keep_ids` is over.

**Test.** `tests/api/test_repeated_calls.py`, `test_a_repeat_does_not_ask_again_for_a_rule_that_was_denied_or_withdrawn`.
