# A store that was removed and imported again got no attributes

**Found by** a reading of the import, by a model.

**How it showed.** Each attribute was reported as changed in Kestrel, so rules that name them missed the store.

**Cause.** What an import had last taken was kept under the store's name, and outlived the store.

**Fix.** That record does not count for a store that has no address yet. Attributes are now set before the address, so an import that is cut short still finds it so.

**Cost.** None.

**Test.** `tests/audit/test_import_again.py`, `test_a_store_that_was_removed_is_imported_again_with_its_attributes`. Seen to fail without the fix.
