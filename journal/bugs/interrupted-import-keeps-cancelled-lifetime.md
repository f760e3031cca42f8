# After an interrupted import, a lifetime that was cancelled in Rucio erased the data

**Found by** an independent test of clients, by a model.

**How it showed.** The repeat exited with 0, and both copies were deleted once deletion was resumed.

**Cause.** A lifetime was set first and noted afterwards. One with no note passed for Kestrel's own.

**Fix.** The date is also noted beforehand. A lifetime that matches either note is the import's.

**Cost.** One more call for each batch with new lifetimes. What an interrupted import of 0.4 left cannot be told from a lifetime that was set in
Kestrel, so [it is cancelled too](import-overlooks-lifetime-left-by-04.md).

**Test.** `test_a_lifetime_follows_rucio_although_the_import_that_set_it_was_interrupted` in `tests/audit/test_import_whole.py`.
