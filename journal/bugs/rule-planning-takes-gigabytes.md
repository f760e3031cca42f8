# Planning rules on containers took gigabytes of the catalogue's memory

**Found by:** an independent test at scale, by a model

**How it showed:** One dry run of 20 rules, on 25,000 datasets each, made a PostgreSQL process take 3.1 GB.

**Cause:** The datasets' totals were read in one statement with other things, as an array, and nothing limited their sum.

**Fix:** Those of containers are read by a statement of their own. One transaction plans at most 600,000 collections, and refuses
the rules beyond that.

**Cost:** One more round trip for a rule on a container.

**Test:** `tests/catalogue/test_wide_containers.py`, `test_the_units_of_containers_are_read_by_themselves_and_only_so_many`. The
reproducing script no longer shows the bug.
The test that is named was seen to fail with the fix taken out.
