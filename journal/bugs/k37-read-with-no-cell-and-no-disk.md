# A read can miss the accounts if no cell takes it and its machine's disk is lost (a limit)

**What happens.** A look-up is [recorded before it is answered](../counting-reads.md). If no cell commits that within 0.1 s, as in a failover, it is synced to the API machine's disk, and delivered within seconds of a cell's return.
If that disk is destroyed in between, the read is not counted. The same holds if the process has no folder or cannot write there, and is killed. It logs that it cannot write.

**Why no fix exists.** A look-up must be answered while its machine reaches only two standbys, which take no write. A count that outlives the process must then be written before the answer, and the machine's own disk is all that is left.
Once that is lost, everything that remains is the same with the look-up and without it. So no report can count it, or say that it is missing.

A look-up whose answer is in flight at a kill has been counted, and counts again if its client repeats it. An answer and a commit are two acts, and the server cannot know whether the first arrived.

**Test.** In `tests/known/test_one_catalogue.py`, `test_a_read_counts_though_no_cell_took_it_and_its_machine_is_lost` is expected to fail.
