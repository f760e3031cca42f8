# `kestrel register` left out rows that start with `#`

**Found by:** an independent test of the clients, by a model

**How it showed:** Rows with `#N/A` in an ignored column stayed dark, with exit 0.

**Cause:** Any such line was a comment.

**Fix:** It is one only if it has too few cells to be a row.

**Cost:** A whole row that was commented out is now read, or refused.

**Test:** `tests/unit/test_manifest.py`. It failed without the fix. The reproducing script now exits with 0.
