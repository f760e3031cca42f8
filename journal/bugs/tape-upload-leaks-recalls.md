# Uploads to tape left their own recalls open

**Found by:** an independent test of the fixes to uploads and quota, by a model

**How it showed:** The recalls filled the buffer, and uploads hung.

**Cause:** The same as in [upload-recall-not-attended](upload-recall-not-attended.md), which was found at the same time.

**Fix:** See there.

**Cost:** As there.

**Test:** As there. The reproducing script exited with 0 afterwards, in one run.
