# An account went on paying for a rule that was given away in mid-move

**Found by** an independent test of rules, by a model.

**How it showed.** The giver had no rules, used 1,000 bytes, and was refused his next rule for quota.

**Cause.** A leaving lock kept its old account, and the plan reserved only the new stores.

**Fix.** The plan [charges the real locks](divided-rule-is-given-without-quota.md), and the evaluator passes the leaving ones to the new account.

**Cost.** The new account needs quota at the old stores too, also when one call changes both the account and the stores.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_whoever_gets_a_moving_rule_pays_for_its_old_copies_too`. It failed without the fix.
