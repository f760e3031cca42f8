# One garbled read ended an acknowledged upload, and its good bytes were deleted

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** An upload was answered `pending`, or Rucio's client reported success. The store then garbled what it sent for some seconds. The
file left its dataset, and its bytes were deleted.

**Cause:** A reading that went against the store's checksum counted as proof that the upload had never arrived. A claim by Rucio's client was never
noted as pending.

**Fix:** Such a reading makes a pending upload a lost file, whose bytes stay and are rescued. A claim that is answered 200 while still open is noted
as pending.

**Cost:** The file shows as lost until it is read again. A pending upload that really has another MD5 stays lost until it is sent again or written
off. One more write for a slow claim.

**Test:** `tests/transfers/test_upload_copies.py`, `test_a_garbled_read_does_not_end_a_pending_upload` and
`test_a_claim_by_rucios_client_that_the_store_leaves_open_counts_as_pending`. Both failed without the fix. The reproducing script passes, with either
client.
