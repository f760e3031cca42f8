# Repeating `kestrel recover` put a detached file back, and an erasure took it

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** An owner detached a recovered file and erased its dataset. A repeat attached it again.

**Cause:** Each run replayed all memberships, and filled `spared.*` again.

**Fix:** `recovered_members` records each membership in the transaction that puts it back. One that is recorded, or whose file's
history has a detachment from that dataset, is left alone. Nothing joins a dataset whose erasure was asked for since. A saved file
joins `spared.*` in the same transaction, and only then.

**Cost:** A row for each recovered membership. A file in two datasets that are both to be erased is also spared.

**Test:** `tests/launcher/test_restoring_again.py`, `test_recover_takes_back_nothing_that_owners_have_done_since`. It failed
without the fix. The reproducing script is clean afterwards.

**Not built:** A cursor was considered. It would pass over files that are registered only by a later run.
