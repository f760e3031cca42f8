# A start gave up if cell 0's server restarted meanwhile

**Fixed.**

**Found by** an independent test of several cells with `--ha`, by a model.

**How it showed.** After a take-over of cell 0 and `kestrel down`, `kestrel up` ended with a traceback or with "The catalogue is not answering", in two runs of three. A second start worked.

**Cause.** The other nodes rejoin, which restarts the server. The launcher's polls let through the `InternalClientError` that asyncpg raises if the server has just ended the connection.
The spreading of the grid had no second try. That this gave the other message is known only from reading.

**Fix.** Both are repeated.

**Cost.** If a cell goes away for good just then, the start tries for 50 s before it gives the same error.

**Test.** `tests/unit/test_start_outlasts_restart.py` injects both errors.
