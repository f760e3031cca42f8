# Recalled files stayed in CTA's buffer

**Fixed.**

**Found by:** an independent test against imitations of sites, by a model

**How it showed:** Over half of the witnesses stayed, and half of the files of a slow recall.

**Cause:** EOS counts the stagings of a file, and only a release takes one off. Kestrel expected a pin to end with its request or its lifetime.

**Fix:** At EOS the driver remembers what each request has pinned, releases each file once, and releases the rest before it ends the request.

**Cost:** All files of a dead process's request are released, so one that another request holds may be recalled again. A request whose answer is lost still keeps its files until the site evicts them.

**Test:** `tests/transfers/test_troubled_sites.py`, `test_witnesses_leave_a_buffer_that_counts_its_pins` and `test_each_staging_is_released_there_however_its_request_ends`.
