# A download that got SIGTERM left hidden partial files

**Found by** an independent test of the clients, by a model.

**How it showed.** Two kills left four `.kestrel-*.part` files, which no repeat removed.

**Cause.** Only SIGINT was handled, and each try draws a new name.

**Fix.** SIGTERM ends the command as SIGINT does. A later download into the folder removes the partial files that have not grown for an hour, as SIGKILL leaves them.

**Cost.** One listing of each folder that is written to. The exit code after SIGTERM is 130.

**Test.** `tests/cli/test_files.py`, `test_a_download_removes_the_partial_files_that_were_abandoned`. It failed without the fix. So did the test of an interrupted download, with SIGTERM.

**Tried or weighed.** A lock on each partial file would not show between the nodes of some shared file systems.
