# A slow first read discarded every good copy at dCache

**Fixed.**

**Found by:** an independent test against imitations of sites, by a model

**How it showed:** At a dCache whose first GET of a file took 12 s, six files were written 36 times in 75 s, and none was listed.

**Cause:** Each copy ends with a GET of one byte, which had 10 s. dCache answers only once a pool has begun to serve the file, and allows itself minutes for that. The next try took a new path, and was as slow.

**Fix:** At dCache a GET that has timed out gets four times as long the next time, up to 640 s. A file that was just written is asked for again in place, while the store still shows it.

**Cost:** A file in a dead pool holds a connection for longer. Such waits have slots of their own.

**Test:** `tests/transfers/test_troubled_sites.py`, `test_a_slow_first_read_costs_no_second_writing`.
