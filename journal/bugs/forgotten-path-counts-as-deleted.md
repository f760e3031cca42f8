# A written-off file could not come back at the path that a drain had forgotten

**Found by** an independent test by a model, on a running cluster with a read-only store.

**How it showed.** An adopted file was lost and written off, and a drain forgot its path. The drain was cancelled, and the site put the bytes back. `kestrel register` said that the path "was handed to deletion", which it never was.

**Cause.** A claim on a path with no replica meant a deletion, since that had been the usual way for a replica to go.

**Fix.** The claim goes when a written-off file loses a replica that was not being deleted.

**Test.** `test_a_sites_path_that_a_drain_forgot_can_be_registered_again_unless_it_was_to_be_deleted` in `tests/audit/test_write_offs.py`.
