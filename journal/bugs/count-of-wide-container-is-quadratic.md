# Counting a stuck rule's files read all links for each member of its container

**Found by** a reading of [the fix for searches](search-in-wide-container-refused.md), by a model.

**How it showed.** For a container of 1,000 datasets the count read a million links. It has no time limit, so the rule of a wide container would stay stuck for that long.

**Cause.** A count that has run out of time is done again with the planner left to choose. Where most links have one parent, that scans them all.

**Fix.** That count may not scan tables either.

**Cost.** None seen.

**Test.** `tests/catalogue/test_wide_containers.py`, `test_counting_at_leisure_does_not_read_all_links_for_each_member`. Seen to fail without the fix.
