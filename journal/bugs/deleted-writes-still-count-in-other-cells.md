# Unregistered writes that were deleted still stopped uploads in other cells

**Found by:** a full CI, in which `test_bytes_beyond_the_quota_stay_and_stop_further_writes_until_they_are_deleted` failed by chance on three cells

**How it showed:** Just after `kestrel unregistered delete`, an upload was refused for the bytes that it had deleted.

**Cause:** Cells hear of each other's sums every 5 s, by way of cell 0, and refused on what they had heard.

**Fix:** Before a write is refused for what was heard, every cell is asked. A write that fits still asks none.

**Cost:** Such a refusal needs every cell, and is a 503 while one is away.

**Test:** `tests/cells/test_quota.py`, `test_unregistered_writes_that_were_deleted_in_one_cell_at_once_stop_none_in_another`.
