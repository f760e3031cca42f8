# An old cluster deleted its successor's uploads as dark

**Found by** an independent test of the known losses, by a model.

**How it showed.** A backup was restored into a new cluster, which confirmed an upload while deletion was still paused there. The old one ran on, and its audit deleted both copies.

**Cause.** Only the resuming of deletion left the notices.

**Fix.** No upload is opened and no file registered until the store has the new cluster's marker and the notice (`api/uploads/new_files.py`). The verifier then does the same at the other stores. The old marker stays until deletion is resumed, so the old cluster still reads and writes.

**Cost.** A trial that uploads a file pauses the real cluster's deletion. Each API process lists a store's root once after such a restore.

**Not taken.** A milder notice that stops only the audit: version 0.4 would not heed it.

**Test.** `tests/launcher/test_two_clusters.py`, `test_the_old_cluster_stops_deleting_before_its_successor_confirms_an_upload`.
