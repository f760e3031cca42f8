# Someone who was removed from a group's account was back a minute later

**Fixed.**

**Found by** a reading of the manual's limits, and then shown on real processes, by a model. His saved login erased the group's dataset.

**Cause.** Every token with the group was given a seat. Only a removal from a `user` account was heeded.

**Fix.** A removal stands until an administrator adds that member again, by hand or with `--by-group`. The upgrade makes earlier removals stand, unless the person is back already.

**Cost.** To go from a list of members to a group, each who was listed needs `--by-group` once.

**Test.** `test_a_removal_from_a_groups_account_stands_until_it_is_lifted` in `tests/api/test_ways_back_in.py`, which fails without the fix.
