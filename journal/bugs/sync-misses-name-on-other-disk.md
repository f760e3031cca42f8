# With `oss.space`, a power cut lost an upload that had been synced

**Fixed.** It was never released.

**Found by:** an independent test of [synced uploads](../synced-uploads.md), by a model

**How it showed:** XRootD 5.9.2 with its names on one ext4 image and `oss.space` on another passed the trial. After a sync and a real power cut the file had no name, whether it had been moved or pulled.

**Cause:** The name is a link on another file system. XRootD syncs only the bytes, which commits nothing there.

**Fix:** With the file open, its device is compared with its folder's. If they differ the sync is refused, and the trial says why. That is done for each file, since a site may assign only some paths to partitions.

**Cost:** One more round trip. Such a server's uploads need a guard copy elsewhere, or the checksum program, which syncs both.

**Test:** `tests/drivers/test_syncing.py`, `test_a_file_whose_name_lies_on_another_file_system_is_not_synced`.
