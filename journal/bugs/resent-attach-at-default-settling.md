# With the default settling, a sound `rucio upload` was reported as failed, or undid a detach

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** While the command waited, its file was in its dataset already. If somebody attached it to a second one, the command exited 79.
If somebody detached it, it was back nine minutes later.

**Cause:** The wait hung on the attach, which had committed. A call is held for less than the default settling, so each attach was answered 503,
sent again, and carried out afresh.

**Fix:** We undid [the change that bred it](restart-orphans-rucio-upload.md). The call that waits and is sent again is the claim, which is harmless to repeat. The attach comes once, afterwards.

**Cost:** That older bug is open again.

**Test:** `tests/rucio/test_repeats.py`, `test_the_command_attaches_its_file_and_ends_only_when_that_is_safe`, which requires that nothing is attached during the wait.
