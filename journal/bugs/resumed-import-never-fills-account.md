# After the upgrade, an interrupted import never filled the account that it had just added

**Found by:** an independent test of the fixes to uploads and the import, by a model, with a mock Rucio.

**How it showed:** Every repeat reported the account's limits and attributes as not set in Kestrel, and its rule was refused.

**Cause:** The fix of `import-of-0.2-undoes-changes` knew for one run only that an account was new. The repeat took it for one that 0.2 had imported.

**Fix:** While the upgrade's mark is set, an import records that it adds an account before it does so. A repeat still only reports a missing identity or `admin`.

**Cost:** One more call for each account while the mark is set.

**Test:** `audit/test_import_again.py`, `test_a_resumed_import_fills_the_account_that_it_added_after_the_upgrade`, which failed without the fix.
