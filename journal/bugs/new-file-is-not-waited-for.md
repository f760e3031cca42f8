# Sealing never waited for a new file to be served

**Fixed.**

**Found by:** an independent test against imitations of sites, by a model

**How it showed:** At a dCache that answered 404 for a file's first second, an upload was copied seven times and never confirmed.

**Cause:** Each copy was checked once, at once.

**Fix:** At a store with a database of names, a new file that is shown and not served is looked at again for 8 s.

**Cost:** One more request for a file that is truly missing there.

**Test:** `tests/transfers/test_troubled_sites.py`, `test_a_new_file_that_is_not_served_at_once_is_looked_at_again`.
