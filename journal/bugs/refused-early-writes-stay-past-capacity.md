# A registration that is refused for anything but quota leaves its bytes for good

**Fixed.**

**Found by:** an independent test of uploads and storage, by a model

**How it showed:** Five tries of `rucio upload --register-after-upload` were refused by a store of 3 MB, and left 20 MB there until an audit.

**Cause:** [The fix for `--no-register`](no-register-upload-succeeds-and-is-deleted.md). A path became loose in the transaction of its registration, which a refusal rolls back. Only a refusal for quota was handled.

**Fix:** Every refusal but a 503 makes the account's paths for that file loose. For lack of quota the bytes go at once. Otherwise they go after a day, and the registration can be repeated until then.

**Cost:** One more write for a refused registration. For that day the bytes [have no payer](unregistered-bytes-stay-unpaid.md), as in 0.4.

**Tried:** Deleting them at once for lack of room too. [That took a file that fitted](second-try-deletes-early-write-that-fits.md).

**Test:** `tests/rucio/test_unregistered.py`: `test_it_is_kept_for_a_day_after_a_refusal_and_can_still_be_registered`. It failed without the fix.

**Since then:** this code and its test have gone. [A write is only the source of an upload](../writes-are-sources.md).
