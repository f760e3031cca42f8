# A change to the grid froze the API for good if a cell was silent

**Found by:** [the fault test with a lost cell](../fault-testing/runs.md#with-a-lost-cell-strictly-judged), with seed 3411. No release had it.

**How it showed:** Seconds after the loss, both API processes that take writes stopped answering, and each used a whole core. It looked like a storm of handshakes until we read their stacks.

**Cause:** The wait for a cell to get a change repeated its read at once. A call's read of a silent cell is refused without a pause, so the loop never yielded, not even to its time limit.

**Fix:** A call gets its 503, and other work sleeps between tries.

**Test:** `cells/test_api_frame.py`, `test_a_change_to_the_grid_names_a_silent_cell_and_the_process_goes_on`. It hung without the fix.
