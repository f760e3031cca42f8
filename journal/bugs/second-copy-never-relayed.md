# At a store that cannot pull from itself, the upload of a second copy never finished

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** The upload of a file that was available elsewhere stayed pending through about 180 refused COPYs.

**Cause:** Whether to relay was told by counting failed tries, and with a witness elsewhere the reaper deleted each at once.

**Fix:** For such a file, a refused pull is followed by a relay in the same try.

**Cost:** A pull that fails by chance sends that file through Kestrel.

**Test:** `tests/transfers/test_upload_copies.py`, `test_a_second_copy_is_relayed_without_counting_on_the_failed_try`. It failed without the fix. The
reproducing script passes.
