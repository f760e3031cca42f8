# A store that failed once never takes a pending upload that has no room

**Fixed.**

**Found by:** the fixes to uploads

**How it showed:** The only other store was down for three seconds, and the upload waited for ever.

**Cause:** Each store got one try, to bound what failed tries leave.

**Fix:** The bound is on all tries together, and the least tried store comes first.

**Cost:** Up to ten failed copies take room until the file is listed.

**Test:** `tests/transfers/test_unbooked_bytes.py`, `test_a_pending_upload_ends_although_its_store_has_no_room_for_its_copy`.
