# The accounts counted some things twice, and others not at all

**A limit** for reads and failed attempts. The rest is fixed.

**Found by** a model that read the manual's limits and the journal against the promises.

**How it showed.** A scope counted a file once for each of its datasets, activities that agree in 200 characters counted as one, and a killed process lost seconds of copies and reads.

**Cause.** A scope's usage was the sum of its datasets'. An activity's name was cut to fit an index. Copies and reads were gathered in memory.

**Fix.** The count of scopes also walks the files that are in several datasets, by an index of their own (migration 1662), and takes off the repeats. A long activity's name ends in a digest of the whole.
A copy is counted [in the transaction that records it](../whole-answers.md).

**Cost.** An attachment writes more index entries, and the count takes a page for each 5,000 shared files. Files that become shared during a count can make that one count too low.
Each of a mover's batches appends a row. A copy that another mover adopts counts for that one's source, since the first is stored nowhere.

**Why reads stay a lower bound.** An answer and a commit are two acts, and a kill can come between them. Counting first counts look-ups that were never answered, and again when they are repeated.
It would narrow the error to the calls in flight, at the price of a replicated write, in each dataset's home, before every look-up is answered. A failed attempt is likewise known only to its mover until that commits.

**Test.** `tests/transfers/test_unchecked_copies.py`, `test_the_copies_of_a_killed_mover_count_once`. `tests/cells/test_accounting.py`: `test_a_scope_counts_a_file_in_several_of_its_datasets_once`, and the next.
In `tests/known/test_one_catalogue.py`, `test_a_read_counts_though_its_api_process_is_killed` is expected to fail. It kills nothing, and shows that a noted read is only in memory.
