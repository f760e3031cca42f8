# A user undoes a quota that an administrator set, by calling with a token that lists other groups

**Found by** an independent test of access, by a model.

**How it showed.** ana was in two groups, with 1 GB and 5 GB. An administrator set her limit to 1 kB. After a call with a token that listed only one group it was 1 GB.

**Cause.** Any difference between what this token's groups give and what was last given was taken for a change of the entry.

**Fix.** A person's account also notes the entries themselves, in the label `oidc.offers`. A limit that is not the one last given changes only if the same groups gave something else under those entries. Migration 1482 notes today's entries.

**Cost.** A call with other groups reads the account's limits. A limit that nobody has set still follows each token, as it must for someone who has left a group.

**Test.** `tests/catalogue/test_enrolment.py`: `test_a_quota_set_by_hand_yields_to_an_entrys_change_and_to_no_tokens`.
