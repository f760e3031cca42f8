# A client's path can be written twice

**Fixed.**

**Found by:** the [fault test on 18 machines](../cells-on-separate-machines.md#the-two-reports)

**How it showed:** As a breach of "A path is written once". At XRootD two jobs that share a path delete each other's write.

**Cause:** At a store that was down or nearly full, a repeat got its earlier path if the store showed nothing there. That kept repeats from using up room and open attempts.

**Fix:** The repeat gets a new path, and takes the earlier try's place and room. The earlier path becomes loose, and is looked at at once.

**Cost:** A job whose try was replaced before it began to write must send its file again. Its bytes take room that is not booked until the sweeper's next look.

**Not taken:** A new path beside the old one, which brings back [a retry that takes its room three times](retried-upload-takes-room-thrice.md).

**Test:** `tests/transfers/test_upload_copies.py`, `test_each_repeat_at_a_store_that_is_down_gets_a_new_path_in_place_of_the_last`. It failed without the fix.
