# A replaced Rucio job is refused if its right bytes were cleaned up first

**Known issue (broken promise).** At a nearly full store, a `rucio upload` whose place a second job has taken fails if its bytes are cleaned up before it reports them, although the file is saved.

**Open.**

**Found by** the model that wrote [the fix for replaced jobs](replaced-rucio-job-is-refused.md).

**How it shows.** At a nearly full store, a job is silent for 6 s, and a second job for the same file takes its place. The first writes the right bytes after all. If they are deleted before it claims them, it is told to keep its own copy, although the file is saved.

**Cause.** The claim names no checksum, so only the bytes could show that the job did not send an edit.

**Weighed.** Keeping them until the URL ends would let such jobs [pass the store's capacity](parallel-repeats-pass-capacity.md) for an hour. Answering by the other job's check would confirm an edit that was never saved.

**Test.** `tests/rucio/test_tight_stores.py`, `test_a_replaced_job_whose_right_bytes_were_cleaned_up_succeeds`, which is expected to fail.
