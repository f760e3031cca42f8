# A cell can run out of connections under many API processes

**Open.**

**Found by** runs of the mix on separate machines. One cell ran out under 96 API processes. With the limit raised, one used 577 under 128, where the default allows 417.

**Cause.** A cell keeps 200 connections for all visitors, however many there are. Why they wanted so many was not traced: see [the runs](../sixteen-cells.md).

**Test.** `test_a_cell_allows_the_connections_that_128_api_processes_were_seen_to_use` in `tests/launcher/test_fitting.py` only compares the default with that figure.
A fix that needs fewer connections must replace it.
