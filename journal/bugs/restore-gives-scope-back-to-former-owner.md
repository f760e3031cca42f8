# A restore gave a scope back to its former owner

**Fixed.**

**Found by** an independent test of restores, by a model. She erased the new owner's recovered dataset.

**Cause.** Owners of scopes were not among the access that is carried over.

**Fix.** A scope that has changed hands goes to root, and is listed as a `scope change`. It does not go to the newer owner, who may be the reason for the restore.

**Cost.** The operator gives it again.

**Test.** `test_all_else_that_people_did_is_kept_or_listed` in `tests/launcher/test_restore_grants_nothing.py`, which fails without the fix.
