# A restore listed a newer store by its name alone

**Found by** a reading of the code, by a model.

**How it showed.** Nothing said that it had been closed to deletion, so it would be added again open to it.

**Cause.** Terms were compared only for stores that both catalogues have, and `can_delete` was not among them.

**Fix.** A row `store setup` gives all the terms of a newer store, and the restore names one that was closed to deletion. An older store
that was opened to deletion since is listed as a change.

**Cost.** None.

**Test.** `tests/launcher/test_restore_keeps.py`, `test_a_newer_store_is_listed_with_its_terms`. Seen to fail without the fix.
