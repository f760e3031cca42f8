# An account could keep twice its quota

**Found by** the project's own list of known bugs, and shown by an independent test of rules and quota, by a model.

**How it showed.** 100 kB uploaded with no rule, then a rule on 100 kB of other data, under a limit of 100 kB.

**Cause.** Rules were judged without held bytes.

**Fix.** As for [any multiple](held-copies-without-bound.md).

**Cost.** The same.

**Test.** `tests/catalogue/test_payers.py`, `test_held_copies_leave_no_room_for_uploads_or_for_rules_on_other_files`, which used to assert the bug. Seen to fail without the fix. The script that showed it now passes.
