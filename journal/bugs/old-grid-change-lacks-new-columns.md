# A cell could not take a change to a store that 0.5 had logged

**Found by** a chance failure of `test_the_directory_cell_of_0_5_is_vouched_for_after_the_upgrade`. No release has the bug.

**How it showed.** `kestrel up` failed after the upgrade, on a null in `stores.syncs_on_request`. A store had changed just before the stop, and a cell had yet to follow.

**Cause.** Cell 0 logs each changed row whole, in the columns of its day. Two migrations gave stores a column that cannot be null, and left the log as it was.

**Fix.** They add the column's default to the logged rows, as migration 1381 does. The log is kept for a week, so it is small.

**Test.** The same test, which now always leaves a change of every store untaken. So it also fails for the next such column of stores.
