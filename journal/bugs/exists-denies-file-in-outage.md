# `kestrel://` denied files in an outage

**Found by:** a model that tested 0.6

**How it showed:** `exists`, `isfile` and a plain `glob` said no while the API was away.

**Cause:** fsspec's own take every exception for an absence.

**Fix:** Only `FileNotFoundError`, or a path that can name nothing, means no.

**Cost:** None.

**Test:** `tests/cli/test_filesystem.py`, `test_no_answer_is_not_an_absence`.
