# The accounts count some things twice, and others not at all

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** In the accounts, a scope counts a file once for each of its datasets, activities that agree in 200 characters count as one, and a killed process loses seconds of copies and reads.

**Cause.** A scope's usage is the sum of its datasets'. An activity's name is cut to fit an index. Copies and reads are gathered in memory.

**Test.** `tests/known/test_one_catalogue.py`: `test_a_scope_counts_a_file_in_two_datasets_once` is expected to fail. It covers only the first: 100 bytes in two datasets count as 200.
