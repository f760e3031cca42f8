# A rule waits at a store that takes no file so small

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A rule can choose a StoRM area whose `minFileSize` refuses its file. It is stuck until `transfer.relocate_after`, although another store would do.

**Cause.** Placement does not know the least size, and the refusal is treated as one that may pass.

**Test.** `tests/known/test_stores_and_copies.py`: `test_a_rule_soon_leaves_a_store_that_takes_no_file_so_small` is expected to fail. It was thought that the rule never leaves. Once `transfer.relocate_after` had passed, it did.
