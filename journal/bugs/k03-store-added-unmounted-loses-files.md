# A store that was added without its disk took files, which then vanished

**Found by** an independent test of the known losses, by a model.

**How it showed.** A real XRootD was added while its folder was a bare mount point. An upload was confirmed, its guard copy deleted, and the mount then hid the last one.

**Cause.** Kestrel made the marker in whatever folder the server showed.

**Fix.** At a kind whose root may be a mount point, Kestrel makes it only beside the folder `.kestrel-mounted`, which the site makes on the disk. The site may also make the marker itself.

**Cost.** One `mkdir` for each new store of those kinds. Stores that have a marker keep it.

**Not taken.** Only the random name, as at a cluster: the site could not prepare the store before it is added. Letting an unconfirmed store take files but bear no witness: a grid of one store would still lose them.

**Test.** `tests/drivers/test_real_storage.py`, `test_a_store_gets_no_marker_and_no_upload_until_its_site_has_shown_its_disk`.
