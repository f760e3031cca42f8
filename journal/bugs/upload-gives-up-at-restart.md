# An upload gave up at once when its store restarted

**Found by:** the test of rolling restarts, now and then, and then a loop of that test.

**How it showed:** A rule stayed `REPLICATING` for the two minutes watched. Its only file had failed to upload, which the test did
not look at. A loop of twelve rolling restarts showed it in three runs of three.

**Cause:** A bug of the fix that keeps repeats from using up a file's attempts. Once a mover has marked a store as down, a second
attempt is refused, and the client took that refusal as final, half a second after its first try.

**Fix:** The client waits 15 s for a store that does not answer, with growing pauses, whether it finds that out itself or is told
so. That outlasts a restart and the breaker's longest probation. The test of restarts now requires each upload to succeed.

**Cost:** An upload to a dead store takes 15 s to fail.

**Test:** `cli/test_single_failures.py`, `test_an_upload_outlasts_a_store_that_is_down_for_some_seconds`, which failed without the
fix.

**Tried and failed:** The first guess, from the traceback alone, was a rule that is briefly stuck. It was wrong: `wait` does not
return for that.
