# An heir kept a group's quota after leaving the group

**Found by** an independent test of payers and groups, by a model, as a lead from reading.

**How it showed.** A group gave 50 bytes and a retirement 7. Without the group the limit stayed 57. A change of the group's entry would have taken the 7 away.

**Cause.** A limit that differs from what groups last gave counts as set by hand.

**Fix.** A retirement notes what it adds to such a limit, in the label `oidc.inherited`. That comes on top of whatever the groups give.

**Cost.** None. An inheritance from before this fix, or an unlimited one, still counts as set by hand.

**Test.** `test_an_heir_follows_its_groups_and_keeps_what_it_inherited` in `tests/catalogue/test_enrolment.py`.
