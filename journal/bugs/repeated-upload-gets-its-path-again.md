# A client's path can be written twice

**Fixed at a store that is down, and for Rucio's client. Open at a nearly full store.**

**Found by:** the [fault test on 18 machines](../cells-on-separate-machines.md#the-two-reports)

**How it showed:** As a breach of "A path is written once". At XRootD two jobs that share a path delete each other's write.

**Cause:** At a store that was down or nearly full, a repeat got its earlier path if the store showed nothing there. That kept repeats from using up room and open attempts.

**Fix:** The repeat gets a new path, and takes the earlier try's place and room. The earlier path becomes loose, and is looked at at once.

**Tried and undone:** The same for `POST /v1/uploads` at a nearly full store. An independent tester, a model, wrote the case against it: jobs that send one folder at once each hold the URLs of a batch, and so can write past the capacity. A start does not show whether the earlier caller is dead. So a second path either takes room twice, which locks a repeat out for an hour, or is not booked. Sharing does least harm.

**Cost:** A job whose try was replaced before it began to write must send its file again.

**Test:** `tests/transfers/test_upload_copies.py`, `test_each_repeat_at_a_store_that_is_down_gets_a_new_path_in_place_of_the_last`. It failed without the fix. The expected failure is in the same file.
