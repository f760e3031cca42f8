# Spare copies of empty files stayed on disk after a restore

**Found by** an independent test of transfers, tape and caches, by a model.

**How it showed.** After `kestrel recover` they were "left to the audit", as other names of one another.

**Cause.** A recovered file counts as adopted, and any adopted path may be a link to another with the same content and date.

**Fix.** A listed path that has the name Kestrel would give its file is no link to another path of Kestrel's making.
The claim on a path records that, so the search for links passes over such files by an index. At first they were only sifted from
its first 100 results, and with more of one content all were still kept.

**Cost.** Links that a site has put in place of such files are not guarded, as for all other files that Kestrel wrote. One more index on the adopted paths.

**Test.** `tests/audit/test_sites_files.py`, `test_paths_that_kestrel_wrote_before_a_restore_are_not_taken_for_links`. Seen to fail without the fix.
