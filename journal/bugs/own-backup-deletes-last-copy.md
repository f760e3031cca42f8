# Restoring a site's own PostgreSQL deleted a last copy

**Found by** a model that drilled operations.

**How it showed.** Erase a dataset, back the server up, undo the erasure, and restore that backup, as the manual advised. Nothing was paused, and the only copy was deleted.

**Cause.** Only `kestrel restore` knew that a catalogue had gone back.

**Fix.** Processes and machines' folders [remember how far it had come](../own-server.md). Deletion is paused until `kestrel restore --in-place`.

**Cost.** A restart that nobody saw pauses deletion too.

**Test.** `tests/launcher/test_own_server.py`, the first three.
