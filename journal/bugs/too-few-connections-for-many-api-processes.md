# A cell can run out of connections under many API processes

**Found by** runs of the mix on separate machines. One cell ran out under 96 API processes. With the limit raised, one used 577 under 128, where the default allows 417.

**Cause.** A cell kept 200 connections for all visitors, however many there were. Over 60% full, visitors also give theirs up after an idle second, so that cell kept opening new ones.

**Fix.** It has six for each API process, from 200 up to 1,000. [A new connection also costs a third as much](../slow-starts.md).

**Test.** `launcher/test_fitting.py`, `test_a_cell_allows_the_connections_that_128_api_processes_were_seen_to_use`. It only compares the default with that figure.
