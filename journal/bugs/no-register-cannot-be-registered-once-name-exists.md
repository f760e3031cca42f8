# What `--no-register` wrote could not be registered once the name existed

**Fixed.**

**Found by:** an independent test of uploads and storage, by a model

**How it showed:** A file was written to B with `--no-register`, and then registered or uploaded at A. `add_replicas` at B was refused, though the bytes lay there.

**Cause:** A path held its file's id, and was taken only while no file had that id. Two changes to that each bred a bug: [a failed try forfeited the paths](failed-try-elsewhere-forfeits-early-write.md), and [a registration got 500](early-registration-beside-failing-one-gets-500.md).

**Fix:** [A write is only the source of an upload](../writes-are-sources.md). The id in its path is never a file's.

**Test:** `test_it_can_be_registered_though_another_store_has_the_file_by_then`.
