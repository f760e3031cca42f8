# A rule's owner could lift a lock that an administrator had set

**Fixed.**

**Found by** a model that followed the manual as a user.

**How it showed.** Root locked mei's rule. She unlocked it with the stock client, and could then remove it or erase its data. The same went for a lock that was imported.

**Cause.** The lock is one of the rule's terms, which its owner may change, and nothing records who set it.

**Fix.** [Only an administrator unlocks a rule](../giving-access-back.md#locks), as under Rucio's generic policy.

**Cost.** An owner who has locked a rule must ask.

**Test.** `test_a_rule_that_an_administrator_has_locked_is_not_unlocked_by_its_owner` in `tests/rucio/test_rule_changes.py`, which was an expected failure.
