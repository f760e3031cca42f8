# A cluster that was being stopped started a program again, and never ended

**Found by:** a launcher that outlived its test by ten minutes

**How it showed:** Its log said `reaper-1 could not start`, with a missing `/proc/PID/stat`.

**Cause:** A program is stopped by cancelling its task. An error from a process that vanished at that moment took the cancellation's place, and counted as a failed start. This was inferred from the log's line.

**Fix:** A task that is being cancelled ends, whatever the error.

**Test:** `tests/launcher/test_supervisor.py`. It failed without the fix.
