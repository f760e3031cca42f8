# What `--no-register` wrote cannot be registered once the name exists

**Partly fixed.**

**Found by:** an independent test of uploads and storage, by a model

**How it shows:** A file is written to B with `--no-register`, and then registered or uploaded at A. `add_replicas` at B is refused, though the bytes lie there.

**Cause:** A path holds its file's id. An early path was taken only while no file had that id, and a plain upload draws a new one.

**Fix:** An early path can be taken until its file is given up. So what was written early to two stores can be registered at both. It costs nothing.

**Open:** After a plain upload to A, the call is still refused.

**Tried:** A new file took the id of its name's early paths. That passed the test, and [bred a bug](failed-try-elsewhere-forfeits-early-write.md), so it was undone.

**Test:** `test_it_can_be_registered_though_another_store_has_the_file_by_then`. Both cases failed without the fix, and one is expected to fail.
