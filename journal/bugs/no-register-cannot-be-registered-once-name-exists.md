# What `--no-register` wrote cannot be registered once the name exists

**Known issue (broken promise).** What `rucio upload --no-register` wrote cannot be registered once the file has been registered at another store. Upload it again.

**Open.**

**Found by:** an independent test of uploads and storage, by a model

**How it shows:** A file is written to B with `--no-register`, and then registered or uploaded at A. `add_replicas` at B is refused, though the bytes lie there.

**Cause:** A path holds its file's id. An early path is taken only while no file has that id, and a plain upload draws a new one.

**Tried:** Two changes each passed their test, bred a bug, and were undone. A new file took the id of its name's early paths, and [a failed try then forfeited them](failed-try-elsewhere-forfeits-early-write.md).
An early path could be taken while its file existed, which [gave a 500](early-registration-beside-failing-one-gets-500.md).

**Test:** `test_it_can_be_registered_though_another_store_has_the_file_by_then`, expected to fail.
