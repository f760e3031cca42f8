# The audit deleted a site's file whose name had the form of Kestrel's

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** `userlogs/v1.2/job.42-1799609386123456` went from a store that is not exclusive, with no approval.

**Cause.** The form alone decided whose a path is, for dark files, adopted replicas and the folders of a read token.

**Fix.** The 20 bits at the end of the name must also be the digest of the file's size and checksum, or the mark of a client's path. A write that was cut short has neither, so it is held, and an approval deletes it only in a scope's folder. We did not call every adopted path the site's: what `kestrel recover` adopts would then never be deleted.

**Cost.** One checksum for each dark file of that form at such a store, and an approval for Kestrel's partial writes there.

**Test.** `tests/audit/test_exclusive_stores.py`, `test_a_sites_path_that_has_the_form_of_kestrels_stays`.
