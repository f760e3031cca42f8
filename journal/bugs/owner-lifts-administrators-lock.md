# A rule's owner can lift a lock that an administrator set

**Known issue (loss).** A rule's owner can unlock it although an administrator locked it, which Rucio does not allow. To hold data, state a rule under another account.

**Open.**

**Found by** a model that followed the manual as a user.

**How it shows.** Root locks mei's rule. She unlocks it with the stock client, and may then remove it or erase its data. The same goes for a lock that was imported.

**Cause.** The lock is one of the rule's terms, and nothing records who set it. Version 0.4 promised no more: an owner may change a rule, and a lock lasts until it is lifted.
Rucio's generic policy lets only administrators update a rule or add a locked one, so whoever comes from there expects a hold.

**Weighed, and not built.** To reserve all locks to administrators would break owners who lock their own rules, as 0.4 allows.
To record who locked it needs a column that parts, restores, subscriptions, handovers and the import all keep, and older locks would have no such record.
A rule of the administrator's own account does hold against the data's owner.

**Test.** `test_a_rule_that_an_administrator_has_locked_is_not_unlocked_by_its_owner` in `tests/rucio/test_rule_changes.py` is expected to fail.
