# A name that two cells had kept every restored cell closed

**Fixed.**

**Found by** an independent test of [the closing of a put-back cell 0](put-back-cell-0-denies-newer-names.md), by a model.

**How it showed.** Before a put-back cell 0 was compared, a job sent again the files that got 404, and they were born in another cell. The next start closed cell 0. Each restore and `kestrel recover` then ended with "Both cell 1 and cell 2 have mei:f0".

**Cause.** The mending refused such a name. That came after the swap, and the restore of all cells that it advised has both rows too.

**Fix.** The mending goes on, as it does for a path that two cells have claimed. The restore counts those names and lists them in `lost-DATE.csv`. Both rows and their copies stay.

**Weighed.** Undoing the closing leaves the same two rows, and every other newer name denied as well. Dropping one row could lose confirmed data.

**Cost.** [One of two files stays hidden](name-made-twice-hides-the-first.md), as it was before the restore. That also goes for a restore of cell 0 to a later backup than its last restore's, if one of its names was made elsewhere in between.
If the restore is cut short after the mending, only `kestrel check` reports the names.

**Test.** `test_a_name_that_was_made_twice_is_reported_and_keeps_no_cell_closed` in `tests/cells/test_mending.py`.
