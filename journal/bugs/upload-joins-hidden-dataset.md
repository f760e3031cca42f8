# An upload could join the hidden one of two datasets with one name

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

**Before the restore,** an upload could still join the hidden one. That ended with its cause: [no name is made twice](name-made-twice-hides-the-first.md) any more.
The renaming stays for twins that 0.5 or earlier made. Their directory must still be restored once, and until then they behave as they did.

**Tests.** `test_a_directory_that_went_back_gives_no_name_out_twice_so_no_upload_joins_a_hidden_dataset` in `tests/cells/test_vouching.py`.
For older twins, `test_a_hidden_dataset_gets_another_name_so_no_upload_joins_it_and_it_erases_nothing` and the three after it in `tests/cells/test_mending.py`.
