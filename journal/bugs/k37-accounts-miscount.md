# The accounts count some things twice, and others not at all

**Known issue (wrong answer).** In the [accounts](../../docs/accounting.md), a killed process loses seconds of copies and reads.

**Open** for the killed process. The other two are fixed.

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** In the accounts, a scope counts a file once for each of its datasets, activities that agree in 200 characters count as one, and a killed process loses seconds of copies and reads.

**Cause.** A scope's usage is the sum of its datasets'. An activity's name is cut to fit an index. Copies and reads are gathered in memory.

**Fixed so far.** The count of scopes also walks the files that are in several datasets, by an index of their own (migration 1662), and takes off the repeats. A long activity's name ends in a digest of the whole.

**Cost.** The upgrade reads all files once to build the index. An attachment writes index entries that it did not, and the count takes a page for each 5,000 shared files. Files that become shared during a count can make that one count too low. Earlier days keep their figures, and a long activity's stay under its cut name.

**Not tried.** Copies could be counted in the transaction that records them. An exact count of reads needs a replicated write before each look-up is answered.

**Test.** `tests/cells/test_accounting.py`: `test_a_scope_counts_a_file_in_several_of_its_datasets_once`, and the next. In `tests/known/test_one_catalogue.py`, `test_a_read_counts_though_its_api_process_is_killed` is expected to fail. It kills nothing, and shows that a noted read is only in memory.
