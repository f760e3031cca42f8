# The URL of a finished upload takes any amount, and nothing looks

**Fixed.**

**Found by:** an independent test of losses, by a model

**How it showed:** 50 MB that were sent to it stayed, beyond quota and capacity.

**Cause:** The client's path was forgotten after a move.

**Fix:** It is watched as a loose path, however its attempt ends.

**Cost:** A row for each upload until its URL ends, and one request then. The bytes stay until that time.

**Not taken:** Looking from the start, at growing intervals. That is ten requests for each upload, and the URL can write again after each.

**Test:** `tests/transfers/test_clients_paths.py`, `test_what_is_written_there_after_the_move_is_deleted`. It failed without the fix.
