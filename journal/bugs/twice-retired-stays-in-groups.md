# Someone whose two accounts were both retired stayed in her groups

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** A later grid file made her an administrator again.

**Cause:** Any other user account spared her, even a retired one.

**Fix:** Only an active one does.

**Cost:** None.

**Test:** `tests/api/test_operators_changes.py`, `test_someone_whose_two_accounts_are_retired_leaves_their_groups`. It failed
without the fix. The reproducing script now exits with 0.
