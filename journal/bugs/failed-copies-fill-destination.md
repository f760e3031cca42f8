# A failing source filled a healthy store's books

**Found by:** an independent test of transfers, tape and caches, by a model

**How it showed:** An empty store was 100% full, and other accounts' rules for it were stuck.

**Cause:** Each failed try left a leftover of the file's whole size. Its deletion needs a witness, and the only one was the source that
failed.

**Fix:** The mover looks at the path of a failed copy. If nothing is there it becomes a loose path, which takes no room and is watched for
late bytes. An empty file is a leftover that takes no room. While three leftovers of a file with one source are there, tries are spaced out,
each about four times as far as the last. No deletion goes without a witness.

**Cost:** One more request for each failed copy. Partial copies still count whole: about seven of a file in the first hour, and then one an
hour. Where they cannot be deleted, a copy may wait up to an hour after its source is mended. Bytes that land late are not counted until the
sweeper finds them.

**Test:** `tests/transfers/test_failed_copies.py`. They failed without the fix, and the reproducing script no longer shows the bug.
