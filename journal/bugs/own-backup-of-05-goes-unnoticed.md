# With containers, a server's backup from before 0.6 went unnoticed

**Found by** a model that tested release 0.6.

**How it showed.** After `kestrel migrate`, deletion went on, and an erasure that had been undone took the last copy.

**Cause.** A catalogue that had not been watched was doubted only on a folder's word, and containers have none.

**Fix.** With no folder, such a catalogue is always doubted. Processes that start between the migration and the doubt, within the same command, are not held back.

**Cost.** An upgrade from 0.5 or earlier in containers needs one `kestrel deletion resume`.

**Test.** `tests/launcher/test_own_server.py`, `test_a_backup_from_before_the_watch_is_doubted_and_watched`
