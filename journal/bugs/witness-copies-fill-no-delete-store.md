# Copies made to read a witness stayed at a store that never deletes

**Found by:** an independent test of the fixes to deletion and erasure, by a model

**How it showed:** Each deletion elsewhere left a whole, unpaid copy there. Reading one of several witnesses had made that common.

**Cause:** Only the store's switch for writing was asked.

**Fix:** No such copy is made where deletion is switched off. The verifier reads the witness itself.

**Cost:** Those bytes pass through Kestrel.

**Test:** `tests/audit/test_lone_witness.py`, `test_a_witness_at_a_store_that_never_deletes_is_read_without_a_copy`. Seen to fail
without the fix. The reproducing script is clean.
