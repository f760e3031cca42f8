# A source that answered and served nothing kept files from going round

**Fixed.**

**Found by:** an independent test of stores, links and the stock client, by a model

**How it showed:** The link from a healthy copy was off, and a stop led round it. The file's other copy was at a disk whose reads failed, or at a tape whose tape API was down. The rule stayed stuck.

**Cause:** A file goes round only if no source has a working link. A failure that was plainly the source's never counted against its link.

**Fix:** Where another source's link is cut, [it does](../failing-sources.md). The link's breaker trips, and the file goes round as for any failing link.

**Cost:** Until a trial succeeds, all files for that store leave the link alone.

**Test:** `tests/transfers/test_links.py`, `test_files_go_round_although_a_source_that_serves_nothing_has_a_link`.
