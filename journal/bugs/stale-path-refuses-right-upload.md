# After a killed `rucio upload` of other bytes, a sound one was listed and told that it failed

**Found by** an independent test of the fixes to uploads, by a model.

**How it showed.** The rerun exited with 79, though its replica was available.

**Cause.** [The rule for claims](../claims-by-name.md) counted the dead job as a claimant until its URL had ended, since nothing in a claim told two jobs apart.

**Fix.** The client makes all its calls through one `requests.Session`, which returns cookies. So the answer that gives a URL to write also gives a mark, and a claim that shows one is judged by that job's paths.

**Cost.** A column. A job that renews its token between its write and its claim loses its cookies, and is judged by all its account's paths, as before.

**Test.** `tests/rucio/test_own_bytes.py`: `test_a_dead_job_with_other_bytes_does_not_fail_a_sound_upload` and `test_jobs_that_keep_their_cookies_are_each_answered_by_their_own_bytes`. Both failed without the fix.

**Tried or weighed.** We first held that no fix exists, as the two jobs' claims are the same byte for byte. They are so only while the server gives them nothing to send back. Asking the store whether the old path is whole fails, since it may have been deleted after its writer's own check. The connection does not outlast a long write, and a proxy shares it.
