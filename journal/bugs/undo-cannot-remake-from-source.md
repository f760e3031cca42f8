# An undo could not remake the copies of a rule whose source was empty

**Found by** an independent check of a record of clients' requests, by a model.

**How it showed.** The rule came back stuck for good.

**Cause.** Copies on disk went at once, on the assumption that they could be made again.

**Fix.** One stays like a tape copy if its ended rule names a source at which no copy will stay.

**Cost.** While any erasure has ended a rule with a source, each deletion from disk looks the erasures up.

**Test.** `tests/catalogue/test_tape_for_undo.py`, `test_a_copy_on_disk_stays_only_if_its_rule_would_have_no_source_for_it`. It failed
without the fix.
The reproducing script waited for the disk copy to go, which it no longer does. A copy of it that waits 20 s at most shows the bug
at 44018e1, and not now.
