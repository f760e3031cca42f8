# `rucio upload` of a file that was being erased did not call that off

**Found by** a model that read the code.

**How it showed.** The client said that the file existed, and skipped it. The file was then erased.

**Cause.** That client skips what it finds at its URL, and no request of its told Kestrel that the file was wanted.

**Fix.** Its owner is given a new URL for such a file, and signing that for writing withdraws the order, as the start of any other upload
does.

**Cost.** The file is written once more, and that write is discarded. Its owner must pass `operation="read"` to `lfns2pfns` for it.

**Test.** `tests/rucio/test_daily_work.py`, `test_uploading_a_file_again_calls_off_its_erasure`. It failed without the fix.
