# `rucio upload` did not outlast a crash of the API if the new process was slow to reach the catalogue

**Found by** an independent test of the fixes to uploads, by a model.

**How it showed.** The command failed, and its file was saved in no dataset.

**Cause.** Until it has reached the catalogue, a process answers 503 at once. It took the calls that waited at [the kept port](restart-orphans-rucio-upload.md), and then gave that port up for a moment.

**Fix.** It holds the calls that a running process would hold, and only a process that is told to stop gives the port up.

**Cost.** Each held call spends one of the client's three tries.

**Test.** `tests/drivers/test_starting_api.py`.
