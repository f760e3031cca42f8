# An upload whose guard copy is quicker than its sealing is copied back

**Known issue (broken promise).** If an upload's [guard copy](../../docs/storage.md#guard-copies) ends before its sealing copy, the file is copied back to its own store. Its history may then lack `replica.uploaded`. Nothing is lost.

**Open.** No fix was tried.

**Found by** a tester, a model, on a real cluster.

**Cause.** Once the guard copy is listed, `consequences.needs` no longer counts the store of the upload as supplied, so its lock queues a copy.

**A likely fix.** Count a store as supplied while an attempt there `lends`, also when the file is listed.

**Test.** `tests/known/records/guard-copy-is-copied-back.py`.
