# A test read a machine's folder before that knew of the second cell

**Found by** CI, once: `test_no_process_that_knows_of_another_cell_answers_from_a_cell_0_that_lists_none` did not get its error.

**Cause.** The test was wrong. A machine with only the API is ready without waiting for the other cells, and records each up to 2 s after it has joined. The test read the folder at once, and so could make a process that knew of no other cell. With that record blanked, it fails in the same way every time.

**Fix.** It waits for the record, which its name assumes. It also waits until cell 0's start has been vouched for, since a later vouching would close the emptied cell, and give another error. Its assertions are unchanged.
