# A dead disk beside a tape's failing heir left files with one copy

**Found by** an independent test of the last fixes to tapes, by a model. It was never released.

**How it showed.** A rule kept two copies on `A|B|T`. The tape T was drained to the tape U, which was down or full for long, and the disk A was declared dead. The files stayed at one copy though B was free. When U returned, the rule was stuck.

**Cause.** [A fix](full-heir-sends-tape-copy-to-disk.md) bred it: both T and U counted as tape copies to replace.

**Fix.** [Tapes are counted in one place](changed-heir-sends-tape-copy-to-disk.md), and one that has none of the data adds nothing to the one that it was to replace.
Random histories showed one more way to the same end: a file whose only old copy was on a dead store waited with its dataset for a tape. It is now placed alone.

**Cost.** None of its own.

**Test.** `tests/catalogue/test_media_model.py`, the first and third stories.
