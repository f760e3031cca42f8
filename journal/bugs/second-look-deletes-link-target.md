# The reaper's second look deleted the target of a registered link

**Found by** an independent test of the [last look](../last-look.md), by a model.

**How it showed.** A file's link at a second store pointed to Kestrel's copy. That one's data server was away at the first look, and the second deleted it.

**Cause.** A file's own adopted replica was passed over if it was listed before the copy. A "not found" drops the copy's date, and no date read as "never listed".

**Fix.** No date excuses nothing. Nor does one at a store with settling or tape, where a path lies unlisted for long enough to be linked.

**Cost.** There, a copy that is written in the same second as its adopted source is left to the audit, unless the stores name different sites.

**Test.** `tests/audit/test_last_look.py`, `test_nor_does_a_copys_date_of_listing_excuse_it`.
