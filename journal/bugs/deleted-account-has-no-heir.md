# A deleted account could not be retired

**Found by** a model that read the code.

**How it showed.** "There is no account", though it still had rules, scopes and data.

**Cause.** The retirement looked it up like any other call.

**Fix.** It may be the leaver, and stays deleted.

**Cost.** None.

**Test.** `tests/catalogue/test_leaving_for_good.py`, `test_a_deleted_account_can_be_retired_and_stays_deleted`. It failed without the fix.
