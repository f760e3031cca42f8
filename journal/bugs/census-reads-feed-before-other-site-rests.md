# The fault test could miss an event that was still to come

**Fixed.** The bug was the test's.

**Found by:** a model that read the checks against their stories. No run has shown it: in each that was measured, the last change came over 10 s before the reading.

**How it showed:** On a made-up record, as a breach of "A replica's event comes exactly once".

**Cause:** The check demands the event of every listed copy that was written or deleted before a reader's last page. Kestrel commits an event only after the store has done its part.
Each site's census waits for its own rules alone, so it could read its last page just after a store had changed a copy of the other site's.

**Fix:** Once all sites have done their census, each reads its feed to the end again. The check is unchanged, and now demands the events of those late copies too.

**Cost:** A few seconds a run.

**Test:** `tests/faults/test_endings.py`: `test_a_copy_that_lands_just_before_a_census_reads_the_feed_needs_another_reading` and `test_each_reader_goes_on_from_its_last_page`.
