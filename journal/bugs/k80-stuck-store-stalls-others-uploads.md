# While one store is stuck, uploads to healthy stores stay pending for minutes, although another second site is idle

**Fixed.**

**Found by:** an independent test of stalls, by a model

**How it showed:** A store answered, but began no copy. An upload of 333 MB to a healthy store was still pending after 90 s, while another second site was idle.

**Cause:** A guard copy counted as hopeful for a time that grew with its size, whether or not a byte had moved. The stuck store was never sick, so later uploads chose it again.

**Fix:** The mover marks the link as [stalled](../stalled-links.md). A copy on it gets only the time to begin, and its store is the last choice for a guard.

**Cost:** The first uploads on such a link wait some 10 s, and get a second guard copy.

**Test:** `tests/transfers/test_stalled_links.py`, `test_an_upload_gets_another_guard_when_the_nearest_begins_no_copy`. It failed without the fix.
