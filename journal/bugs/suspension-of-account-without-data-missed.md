# An import missed the suspension of an account that owns nothing

**Found by:** an independent test of the fixes to uploads and the import, by a model, with a mock Rucio.

**How it showed:** An imported administrator with no scope, data or rule was suspended in Rucio. A repeat exited with 0, and left it active.

**Cause:** The import visited only owners and the accounts that Rucio lists, which are the active ones.

**Fix:** It also asks Rucio about each other active account whose status an import has recorded. After an import that kept no values it asks about all of them, and only reports a difference.

**Cost:** One call for each such account.

**Test:** `audit/test_import_again.py`, `test_the_suspension_of_an_account_that_owns_nothing_is_seen`, which failed without the fix.
