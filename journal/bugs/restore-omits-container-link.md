# A restore did not list a newer dataset's place in an older container

**Found by:** an independent test of clients and the operator's tools, by a model, as a lead.

**How it showed:** `kestrel recover` made the dataset again outside its container, whose rules then missed it, and nothing said
so.

**Cause:** Memberships were compared only where both catalogues had both names.

**Fix:** Such a link is listed as a lost attachment, like any other.

**Cost:** One more pass over the links.

**Test:** `launcher/test_restore_keeps.py`, `test_a_newer_datasets_place_in_an_older_container_is_listed`, which failed without
the fix.
