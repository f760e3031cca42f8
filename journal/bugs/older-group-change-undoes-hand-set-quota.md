# A group's earlier change undid a quota that was set by hand

**Found by** an independent test of the fixes to groups, by a model. It was never released.

**How it showed.** An entry was added, and a person's limit was then lowered by hand. They asked for a token with that group, and got its quota.

**Cause.** An earlier fix let an entry's change wait until a token lists its group. Nothing told whether the limit had been set before or after that change.

**Fix.** Setting or removing a limit notes the present entries as met, for that expression alone.

**Cost.** One more read for each such change.

**Test.** `test_no_entry_that_was_added_before_a_quota_was_set_by_hand_undoes_that` in `tests/catalogue/test_enrolment.py`.
