# A restore silently took `--no-delete` off a store

**Found by:** an independent test of clients and the operator's tools, by a model.

**How it showed:** After a restore that reported no loss, copies at a protected store were deleted, and a closed dataset was open.

**Cause:** Stores and subscriptions were compared by name only, and collections' flags not at all.

**Fix:** Before deletion may resume, a store's ban on deletion and a collection's `monotonic` are carried over. Every other stated
field of a store or subscription that differs is listed, and so is a closing. Closings are not repeated, since `kestrel recover`
must still fill those datasets.

**Cost:** Three more passes over the collections and names.

**Test:** `launcher/test_restore_keeps.py`, `test_protections_stay_and_other_changes_are_listed`, which failed without the fix.
The reproducing script is clean.
