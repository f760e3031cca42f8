# A file that grew while its last bytes were in flight was confirmed short

**Found by** an independent test of the clients, by a model.

**How it showed.** A file of 600 kB grew when the store had 262 kB. The command exited with 0, and the name was spent on the short version.

**Cause.** The client last looked at the file when libcurl read its last chunk. For a small file that is the start of the PUT.

**Fix.** It looks again after the PUT, and withdraws the attempt if the file has changed, which frees the name. It looks once more at the end, so that no changed file counts as sent.

**Cost.** Two more `stat` calls for each file, and the field `withdrawn` in `/v1/uploads/finish`. A file that changes once it has arrived and been claimed fails, but has spent its name.

**Test.** `tests/cli/test_files.py`, `test_a_file_that_grows_while_its_last_bytes_travel_fails_and_leaves_its_name_free`. It failed without the fix. So did the next.

**Tried or weighed.** Only leaving the attempt unclaimed is not enough: the verifier would find its good bytes and list them.
