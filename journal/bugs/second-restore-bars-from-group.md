# Two restores barred a person from her group for good

**Fixed.** An earlier fix caused it, and no release has it.

**Found by** an independent test of the fixes to access, by a model. The first had gone back to before her own account, which was suspended.

**Cause.** That restore withheld her memberships, and the second carried those over as standing removals.

**Fix.** No removal stands against someone whom a restore leaves a member.

**Cost.** None.

**Test.** `test_what_a_restore_only_withheld_is_not_revoked_at_a_later_moment` in `tests/catalogue/test_enrolment.py`, which fails without the fix.
