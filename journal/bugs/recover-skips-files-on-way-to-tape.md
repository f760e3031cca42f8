# Uploads on their way to tape were neither listed nor recovered

**Found by:** an independent test of the operator's tools, by a model

**How it showed:** `recover` exited 0 without the file, whose bytes lay dark on tape.

**Cause:** Only registered files and available replicas were read from the replaced catalogue.

**Fix:** Provisional files are listed, and their replicas are offered for registration. One that is not on tape yet, or whose
upload URL is still valid, is reported, and a repeat takes it. A path that another file has claimed is reported too.

**Cost:** None.

**Test:** `tests/launcher/test_restoring_again.py`, `test_uploads_that_were_not_yet_safe_are_listed_and_recovered`. It failed
without the fix. The reproducing script is clean afterwards.
