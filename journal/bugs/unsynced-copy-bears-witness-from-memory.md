# A copy whose write-back failed unseen bears witness from memory

**Known issue (loss).** At an XRootD without Kestrel's checksum program, a copy whose write-back fails unseen can bear witness from the server's memory, and the good copy is then deleted.

The promises assume that a store keeps what it has acknowledged once it has settled. It is listed all the same, since there is a fix to try.

**Found by** a model that tested [one sync for each path](../one-sync.md) at real XRootD servers.

**How it showed.** A rule moved a file of 20 MB to a stock XRootD, whose ext4 lay on a thin volume with a full pool. The copy was listed, passed its reading after the settling, and the source was deleted. After a clean restart no store had the bytes. The settling was 20 s; the pages must stay cached for that long.

**Cause.** Only a copy that is to save an upload is synced. For any other nobody hears that the write-back failed, and Linux serves its checks and readings from memory.

**Not built.** To sync every copy at a store that can be asked, before it is listed. That costs each copy two round trips and an `fsync`. The checksum program already does so.

**Test.** `tests/known/uploads/unsynced-copy-bears-witness-from-memory.py`, which needs root.
