# A witness counted though its store had gone into downtime during the check

**Found by:** an independent check of a record of clients' requests, by a model

**How it showed:** The other copy was deleted, and readers were offered no source.

**Cause:** The witness's store was looked at only before the check.

**Fix:** The decision looks at it again.

**Cost:** None.

**Test:** `tests/unit/test_dooming.py`, `test_a_witness_whose_store_has_closed_since_its_check_is_none`. Seen to fail without the
fix. The reproducing script is clean.
