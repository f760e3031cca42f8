# Small reads never left a store that crawled

**Found by:** a model that tested 0.6

**How it showed:** 16 files of 100 kB took 3 s each, beside a quick store that had them.

**Cause:** Only a single request of 5 s could show a crawl.

**Fix:** Finished requests are added up for each store, less half a second each for round trips.

**Cost:** A store that is slow only by under half a second a request is still not left.

**Test:** `tests/cli/test_reading_parts.py`, `test_short_reads_leave_a_store_that_crawls`.
