# One account's metadata stopped all subscriptions

**Found by:** an independent test of the API, by a model

**How it showed:** After 40 datasets got 200 values such as `[1e308, ...]`, no new dataset got its rules, and the evaluator took
1.3 GB.

**Cause:** The catalogue spells 1e308 with 309 digits. Matching loaded every value of 1,000 collections and made text of them with
no pause, so its transaction was cut off, again and again.

**Fix:** It loads only the keys that filters name, 200 values at a time, and takes no further collection after 2 s. A batch that
still fails is [set aside](work-set-aside.md).

**Cost:** More statements where filters name many keys. An account that also subscribes to its own swollen keys still delays
others, for as long as those values take to read once.

**Test:** `tests/catalogue/test_wide_containers.py`, `test_matching_reads_only_the_keys_that_filters_name_and_stops_in_time`. The
reproducing script no longer shows the bug.
The test that is named was seen to fail with the fix taken out.
