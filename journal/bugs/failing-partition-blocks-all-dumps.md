# While a large partition gave errors, its store's dumps were not searched

**Found by** an independent test of the fixes, by a model.

**How it showed.** A folder of 10,500 files answered 500, so the dump lacked them. A file elsewhere that was really gone stayed listed, and was not copied again.

**Cause.** [The fix for a store that is down](cut-dump-of-down-store-probes-every-file.md) put a dump off whenever most of its sample failed, and without end.

**Fix.** It is put off only if the store does not show its marker either. If it does, and the sample fails a second time, all that the dump lacks is probed.

**Cost.** Up to 300 more looks.

**Test.** `tests/audit/test_lost.py`, `test_a_failing_partition_of_a_store_that_answers_holds_up_no_dump`. It failed without the fix.
