# A process that had not connected for a day missed a lost commit

**Found by** a model that read the watch for servers that go back. It was shown by moving the catalogue's clock in a test, and not by waiting a day.

**How it showed.** The server lost a connection's first commit, and was not found to be `behind`.

**Cause.** A session's row is forgotten after a day, so a missing row counts only if [the commit](../acknowledged-commits.md) is younger. A commit was dated by its process's latest connection or change of the grid, which in a quiet cluster may be days old.

**Fix.** It is dated by the reading of the clock that comes at most two seconds before each transaction.

**Cost.** None.

**Test.** `tests/launcher/test_own_server.py`, `test_a_process_that_has_not_connected_for_a_day_notices_a_lost_write`
