# Previews promised that last copies stay, in scratch space too

**Found by** a model that read and tried the new code, before any release.

**Cause.** A rule's dry run, `kestrel rule remove` and the dashboard asked only for erasures that exist. A mark gives its order only after the rule has ended.

**Fix.** While any mark is set, the promise names the marks as its exception.

**Cost.** It is said for data that no mark will cover too, since a rule's files may be of any scope and their last copies at any store.

**Test.** `tests/api/test_what_is_told.py`, `tests/dashboard/test_managing_rules.py`.
