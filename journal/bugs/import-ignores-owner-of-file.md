# The import did not report a file that is another's in Kestrel

**Found by:** an independent test of the operator's tools, by a model, as a lead.

**How it showed:** A file with the same name and bytes, which another account had registered, counted as imported with its
owner.

**Cause:** Only sizes and checksums were compared.

**Fix:** Owners are compared, and a difference is reported. The file still gets its datasets and rules, since they keep it.

**Cost:** One more call for every 500 files.

**Test:** `audit/test_import_again.py`, `test_a_file_that_is_anothers_here_is_reported_and_keeps_its_dataset`, which failed
without the fix.
