# A line break in a quoted cell spoilt a manifest

**Found by** a model that tried files as users save them.

**How it showed.** "Line 3: it has no path".

**Cause.** Each line was read by itself.

**Fix.** A row goes on while its quote is open. If a line within the quote would be a valid row, the quote is taken for a slip and the file is refused.

**Test.** `tests/unit/test_manifest.py`.
