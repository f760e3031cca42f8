# A lost replica at a read-only XRootD was never repaired

**Found by:** an independent test of the fixes to restores and failover, by a model.

**How it showed:** It stayed listed, and its rule OK, past `verify.patience`.

**Cause:** A bug of [the look for links](space-partition-lost-files.md): a read-only export answers the rename with 500, which was
taken for an outage, for ever.

**Fix:** Any refusal but a proxy's leaves a link possible, and so gets `verify.patience`.

**Cost:** Repairs at such a store wait a day.

**Test:** `drivers/test_real_storage.py`, `test_a_link_is_seen_under_any_name_and_a_refusal_to_say_leaves_it_open`, which failed
without the fix.
The reproducing script is clean.
