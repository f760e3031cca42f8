# An import takes a lifetime that was put off for a person's change

**Known issue (broken promise).** While a lifetime runs on past its date, for the time that the API or a cell was away, an [import](../../docs/adoption.md#repeats) reports it as changed and does not follow Rucio.

**Open.**

**Found by** a model's reading, in an independent test of imports.

**How it shows.** A lifetime comes due, and is put off by the time in which [no API process ran](windows-run-without-an-api.md), or a cell that it needs was away. An import during that extra time reports that it differs, and exits with an error.
If Rucio has cancelled or extended it, the import does not follow. Deletion is paused then, and the report names both dates.

**Cause.** The import excuses only the growth of the clock's lag. The expirer moves the date by another amount, and keeps no record of it.

**Weighed.** Excusing any later date once the imported one has passed would cancel or shorten a person's extension. An exact fix needs the sum of these delays stored with each order.

**Test.** `tests/audit/test_import_whole.py`, `test_a_lifetime_that_was_put_off_for_an_absent_api_still_follows_rucio`, which is expected to fail. It moves the date as the expirer would.
