# A quota that was set by hand could be undone by an entry's change that was no later

**Found by** an independent test of the fixes to restores and groups, by a model.

**How it showed.** An entry of `oidc.groups` changed, and a limit was set by hand before any member had called. The next call replaced it in three cases: on a group's account, when one grid file did both, and when a person's limit was set to the size that their groups last gave.

**Cause.** [The first fix](older-group-change-undoes-hand-set-quota.md) noted the entries only for persons, only for limits that changed, and before a grid file's settings. And a person's limit that equals the one in `oidc.quotas` passed for the groups'.

**Fix.** The entries are noted for groups' accounts too, for limits that stay as they are, and again once a grid file has changed them.

A person's limit that is set by hand gets a mark in `oidc.quotas` in place of its size. Dropping the expression there would leave the limit in place when the entry no longer gives one.
A group's account is noted before its first call too, which had replaced any older limit.

**Cost.** A few more reads when limits are set. The attribute `oidc.quotas` shows the mark as -1.

**Test.** `test_a_quota_set_by_hand_on_a_groups_account_yields_only_to_a_later_change_of_the_entry` and `test_a_grid_files_change_of_an_entry_does_not_undo_its_own_quota` in `tests/catalogue/test_enrolment.py`. The two after the second cover the mark and the first call.
