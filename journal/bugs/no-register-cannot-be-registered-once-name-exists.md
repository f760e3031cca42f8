# What `--no-register` wrote cannot be registered once the name exists

**Fixed.**

**Found by:** an independent test of uploads and storage, by a model

**How it showed:** A file was written to B with `--no-register`, and then registered or uploaded at A. `add_replicas` at B was refused for good, though the bytes lay there.

**Cause:** A path holds its file's id. An early path was taken only while no file had that id, and a plain upload drew a new one.

**Fix:** A new file gets the id of its name's early paths, and those can be taken until the file is given up. They end with a file that is given up, so that no id serves two files.

**Cost:** One look-up in `early_paths` for each new file. If the plain upload is given up, the early write can no longer be registered: the call is refused, and the bytes are left to the audit.

**Tried:** The paths' deletion as a part of the statement that drops the file. Statements are joined into one, where PostgreSQL allows no nested `WITH` that writes.

**Test:** `test_it_can_be_registered_though_another_store_has_the_file_by_then`, whose two cases failed without the fix, and `test_the_id_of_a_file_that_was_given_up_is_not_used_again`, which fails if the paths are kept.
