# An import took a lifetime that was put off for a person's change

**Fixed.**

**Found by** a model's reading, in an independent test of imports.

**How it showed.** A lifetime came due, and was put off by the time in which [no API process ran](windows-run-without-an-api.md), or a cell that it needed was away. An import during that extra time exited with an error.
If Rucio had cancelled or extended the lifetime, the import did not follow.

**Cause.** The import excuses only the growth of the clock's lag. The expirer moves the date by another amount, and keeps no record of it.

**Fix.** Where the two systems disagree, [the later end holds](../doubts-keep-data.md), whoever moved it. That is listed, and is no error.

**Cost.** A repeat undoes the shortening of an imported lifetime, unless Rucio's was shortened too.

**Test.** `tests/audit/test_import_whole.py`, `test_a_lifetime_that_was_put_off_for_an_absent_api_still_follows_rucio`. It moves the date as the expirer would.
