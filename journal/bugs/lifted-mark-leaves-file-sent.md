# A file stays "sent" after its mark is lifted, so a later mark on another store erases it

**Known issue (loss).** If a file was uploaded to a store of [scratch space](../../docs/erasure.md#scratch-space) whose mark was then lifted, a later mark on another store erases it, though only a drain took it there. The erasure is announced, and can be undone in its window.

**Found by** a model that tested the fixes of scratch space, in 2 of 2 runs with a clean control. By the code, 0.6 erased such files too.

**How it shows.** Upload to a marked store; lift the mark; drain the store; later mark the heir.

**Cause.** `scratch_origins.follow` forgets a row only as a file leaves a store that is marked then, and does not run with no mark. The row names no store, and `_origins` trusts it. By reading, lifting only that store's mark does the same.

**Not tried.** Record the store (or stores) in the row, and count it only for those. Or number the marks' changes, and let a "sent" row from before a mark was lifted count as no record. The three bugs of `scratch_origins` share one cause: its row names no store.

**Test.** `tests/known/commands/lifted-mark-leaves-file-sent.py`.
