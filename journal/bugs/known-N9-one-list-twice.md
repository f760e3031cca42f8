# One list under a later time counted as two dumps

**Found by:** an independent test of deletion, by a model

**How it showed:** A dark file was deleted on one listing.

**Cause:** A dump's time is its sender's word.

**Fix:** A dump records the newest replica of Kestrel's writing that it shows. Unless one dump shows a replica that is newer than
the other's time and than all that the other shows, their dark files wait for an operator. How far apart the two were is still
their senders' word. The migration treats files that were confirmed before it as unproven.

**Cost:** A store that gets no new data needs an approval for each clean-up. One more join for each dump.

**Test:** `tests/audit/test_dark_evidence.py`, `test_one_list_under_a_later_time_deletes_nothing_unasked`. Seen to fail without
the fix. The reproducing script is clean.
