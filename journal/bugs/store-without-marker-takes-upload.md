# A store with no marker accepted an upload's bytes

**Fixed.**

**Found by:** a trial of a new XRootD store, by a model

**How it showed:** Before its site had shown that its disk was mounted, a store took uploads from both clients. None was listed, but the bytes may have landed on a bare mount point, and `--no-register` reported success.

**Cause:** Only checks and copies asked for the marker. Opening an upload did not.

**Fix:** Before it gives out a path, the API tries to make or find the marker, and otherwise refuses with what the site must do.

**Test:** `test_a_store_gets_no_marker_and_no_upload_until_its_site_has_shown_its_disk`, at a real XRootD.
