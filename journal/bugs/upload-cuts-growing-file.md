# A file that grew during its upload was stored cut short

**Found by:** an independent test of the clients, by a model

**How it showed:** Exit 0, with 100,000 of 150,000 bytes, and the name was spent.

**Cause:** The client sent the first bytes of whatever the file had become.

**Fix:** It notes the file's inode, size and time with the checksum, and compares them before the PUT and before its last bytes. A
file that has changed fails, and the store never has it whole, so the name stays free.

**Cost:** None.

**Test:** `tests/cli/test_single_failures.py`, `test_a_file_that_grows_while_it_is_uploaded_fails_and_keeps_its_name`. It failed
without the fix. Its script exited 0 afterwards.
