# An upload can join the hidden one of two datasets with one name

**Known issue (loss).** If a dataset's name was made twice, an upload can join the hidden one until the directory is restored. It is then not listed and has too few copies. It can be erased with that dataset until the restore, which calls off the erasures of both and leaves it where it is.

**Partly fixed.** It no longer happens after the restore, where it was found. It can until then.

**Found by** an independent test of the last fixes to restores, by a model.

**How it showed.** A dataset's name [was made twice](name-made-twice-hides-the-first.md), and cell 0 was restored. A confirmed upload that was born in the hidden dataset's cell joined that one.
It was not listed, and lacked a copy while the rule was OK. After `--trust-backup`, the hidden dataset's lifetime erased it.

**Cause.** An upload, an attachment and a registration find their collection by name in their own cell. [A fix](name-made-twice-keeps-cell-0-closed.md) let the cells open with two collections of one name.

**Fix.** The restore renames each collection whose name leads to another cell, to `NAME.hidden-ID`, in every cell that has it. So no cell has a wrong one to find, the other can have a part there, and the owner sees both.
It also calls off the orders [of both](stray-upload-erased-with-winning-twin.md), since files may have joined the wrong one before.

The renaming comes before the parts are mended, and the id decides the name. Otherwise a later restore of the hidden one's cell would bring the old name back, where the other may have a part by then.

| Weighed | Why not |
|---|---|
| Close the hidden one | Every upload that is born in its cell would be refused for good, and nobody could read or erase what it holds |
| Ask the directory about the dataset at each upload | It would also cover the time before the restore. But each upload would need one more look-up, perhaps in another directory cell, and a refusal is all that it could give |

**Cost.** A restore asks the directory about each collection of the restored cells. Each later one that covers a renamed collection lists it again, and calls off its orders again.

**What is left.** Between the making of the second name and the restore, an upload can still join the hidden one. That time ends when cell 0 is [compared and closed](put-back-cell-0-denies-newer-names.md), which a directory cell never is.
The restore then keeps the file in the dataset that it joined.

**Tests.** In `tests/cells/test_mending.py`: `test_a_hidden_dataset_gets_another_name_so_no_upload_joins_it_and_it_erases_nothing` and the three after it.
`test_no_upload_joins_a_hidden_dataset_before_the_restore` is expected to fail. The find's script, on real processes, no longer shows the bug.
