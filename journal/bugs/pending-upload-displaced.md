# Other bytes displaced an upload that had been answered `pending`

**Found by:** an independent test of deletion, by a model

**How it showed:** While its data server was away, a second upload under the same name had the first abandoned within seconds.

**Cause:** `give_up` believed "not found" with no patience, and nothing recorded that an answer had been given.

**Fix:** The answer `pending` is recorded on the replica before it leaves. Such an upload is judged with full patience. One that
was never answered can still be replaced by its owner at once.

**Cost:** One write for each upload that is answered `pending`.

**Test:** `tests/audit/test_looks.py`, `test_other_bytes_do_not_displace_a_pending_upload`. Seen to fail without the fix. The
reproducing script is clean.
