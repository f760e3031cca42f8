# A start during a restore's swap said that the catalogue was gone

**Found by** a reading of the code, by a model.

**How it showed.** It advised removing `catalogue.id`.

**Cause.** A connection that waits for the renaming is then told that its database does not exist, since the name is now another's.

**Fix.** The question is asked a second time. By then the swap has committed.

**Cost.** None.

**Test.** `tests/launcher/test_belonging.py`, `test_a_database_that_is_being_swapped_is_not_taken_for_missing`. Seen to fail without the fix.
