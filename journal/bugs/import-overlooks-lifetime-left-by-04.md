# A lifetime that an interrupted import of 0.4 had left was never looked at again

**Known issue (loss).** A lifetime that an interrupted import of 0.4 left, and Rucio has since cancelled, is [only reported](../../docs/upgrading.md) by a repeat. It erases its data unless you cancel it.

**Partly fixed.**

**Found by** a model that read the upgrade notes, which only warned of it.

**How it showed.** If Rucio had [since cancelled the lifetime](interrupted-import-keeps-cancelled-lifetime.md), the repeat exited with 0, and the data was erased once deletion was resumed.

**Cause.** Version 0.4 noted a lifetime only after setting it, and the import passed over one that had no note and that Rucio lacked.

**Fix.** Unless the catalogue's first import noted its lifetimes beforehand, every lifetime in Kestrel is compared with Rucio's. One that differs is reported, and the import exits with an error.

**Cost.** In such a catalogue, and in one that was restored before its first import, a lifetime that a person gave to an imported DID only in Kestrel is reported at each repeat. Nothing recorded which it is, so the import cancels neither.

**Left open.** The lifetime stays in force, so an operator who passes over the report and resumes deletion loses the data. To cancel them all would undo what people asked for in Kestrel, at each repeat.

**Test.** `tests/audit/test_import_whole.py`, `test_a_lifetime_that_an_interrupted_import_of_04_may_have_left_is_reported`. The next, `test_such_a_lifetime_is_cancelled_as_it_was_in_rucio`, is expected to fail.
