# A client's path can be written twice

**Open.**

**Found by** [the fault test on 18 machines](../cells-on-separate-machines.md#the-two-reports), as a breach of "A path is written once".

**Cause.** At a store that is down or nearly full, a repeated start gets its earlier path if the store shows nothing there. That keeps a client's repeats from using up the file's open attempts. But the first write may have gone to a bare mount point. The path is never listed, and its bytes are checked after they have left it.

**Not fixed.** A new path for each repeat needs another bound on a file's attempts.

**Test.** `test_a_repeated_upload_gets_a_new_path_at_a_store_that_is_down` in `tests/transfers/test_upload_copies.py`. A fix must also replace the test before it, which expects one path.
