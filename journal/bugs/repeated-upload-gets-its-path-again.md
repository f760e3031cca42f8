# A client's path could be written twice

**Found by** the [fault test on 18 machines](../cells-on-separate-machines.md#the-two-reports).

**How it showed.** As a breach of "A path is written once". At XRootD two jobs that share a path delete each other's write.

**Cause.** At a store that was down or nearly full, a repeat got its earlier path if the store showed nothing there. That kept repeats from using up room and open attempts.

**Fix.** The repeat gets a new path, and takes the earlier try's place and room. The earlier path becomes loose, and is looked at at once. It first [waits for a job that is alive](../held-attempts.md).

**Cost.** Up to 7 s for a repeat at a nearly full store. A job whose try was replaced must send its file again.

**Test.** `tests/transfers/test_upload_copies.py`: `test_each_repeat_at_a_store_that_is_down_gets_a_new_path_in_place_of_the_last` and `test_a_repeated_upload_gets_a_new_path_at_a_store_that_is_nearly_full`. Both failed without the fix.

**Tried or weighed.** Replacing with no wait was undone, since it let [parallel jobs pass the capacity](parallel-repeats-pass-capacity.md).
