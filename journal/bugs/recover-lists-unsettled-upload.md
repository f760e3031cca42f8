# `kestrel recover` lists a sole upload that has not settled

**Fixed.**

**Found by:** an independent test of restores, by a model

**How it showed:** Eight uploads were listed within a minute of their write, and a power cut lost six.

**Cause:** Recovery adopted them like a site's old files.

**Fix:** What the replaced catalogue had not listed, and a dark file that its store dates within the settling time or not at all, comes back as settling. The verifier lists it.

**Cost:** Such files are pending for one settling time, or until a guard copy saves them. Each dark file costs one more request.

**Test:** `tests/launcher/test_recovered_uploads.py`, `test_an_upload_that_has_not_settled_comes_back_unlisted`.
