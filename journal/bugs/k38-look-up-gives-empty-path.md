# `lfns2pfns` answers a look-up with an empty path

**Fixed.**

**Found by:** an independent test of stalls, by a model

**How it showed:** A call with the client's defaults opened an upload, which cost quota.

**Cause:** Any call with no `operation` counted as an upload's.

**Fix:** Only one with a `scheme` or `operation=write` does. A plain call still finds the upload that `add_replicas` has just opened.

**Cost:** A program that relied on a plain call to open an upload must say `operation=write`.

**Test:** `tests/rucio/test_own_bytes.py`, `test_a_plain_look_up_opens_no_upload`. It failed without the fix.
