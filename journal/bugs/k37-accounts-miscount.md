# The accounts counted some things twice, and others not at all

**Found by** a model that read the manual's limits and the journal against the promises.

**How it showed.** A scope counted a file once for each of its datasets, activities that agree in 200 characters counted as one, and a killed process lost seconds of copies and reads.

**Cause.** A scope's usage was the sum of its datasets'. An activity's name was cut to fit an index. Copies and reads were gathered in memory.

**Fix.** The count of scopes also walks the files that are in several datasets, by an index of their own (migration 1662), and takes off the repeats. A long activity's name ends in a digest of the whole.
A copy or a failed attempt is counted [in the transaction that ends it](../whole-answers.md). An attempt whose check goes unanswered stays open, and counts once, by how it ends.
A read is recorded [before it is answered](../counting-reads.md).

**Cost.** An attachment writes more index entries, and the count takes a page for each 5,000 shared files. Files that become shared during a count can make that one count too low.
Each of a mover's batches appends a row. A copy that another mover adopts counts for that one's source, since the first is stored nowhere.

**An argument that did not stand.** The rest was stated as a limit: an answer and a commit are two acts, and a kill can come between them, so no order is exact. Another model refuted that as a proof.

- It covers only the calls in flight at the kill. What is lost is 3 s of look-ups that were answered. A commit before the answer would keep those, and pass the limit's own test.
- That commit has a price, but not an impossible one. A batch of look-ups already ends with a replicated commit, its fence. It could append a row in its own cell, to be sent on to each dataset's home.
- A failed attempt has no answer to race with. Its path is committed before it begins, and its end is recorded in a transaction, which could count it as it counts a copy.

**What stands** is [a limit](k37-read-with-no-cell-and-no-disk.md).

**Test.** `tests/transfers/test_unchecked_copies.py`, `test_the_copies_of_a_killed_mover_count_once` and the next. `tests/cells/test_accounting.py`: `test_a_scope_counts_a_file_in_several_of_its_datasets_once`, and the next.
There too, `test_a_read_counts_though_its_api_process_is_killed` and the next. They kill nothing, and show that a read is stored by the time of its answer.
