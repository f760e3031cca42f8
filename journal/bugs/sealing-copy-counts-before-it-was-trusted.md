# A sealing copy at EOS counted as synced if `--sync trusted` was set while it ran

**Fixed.** It was never released.

**Found by:** an independent test of [synced uploads](../synced-uploads.md), by a model

**How it showed:** The upload was confirmed, though its copy had not been asked to sync.

**Cause:** The store's setting was read again after the copy.

**Fix:** It is read as the copy begins.

**Test:** `tests/transfers/test_synced_uploads.py`, `test_a_sealing_copy_from_before_the_operators_word_saves_nothing`.
