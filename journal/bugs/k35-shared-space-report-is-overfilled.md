# Two stores in one share of a space report each take all its free space (K35)

**Fixed.**

**Found by:** an independent test of stalls, by a model.

**How it showed:** 16 MB were written into a share with 10 MB free.

**Cause:** Each store's capacity became the share's whole free space plus its own bytes.

**Fix:** A reading names its share, and the share's stores get equal parts. One that joins between two reports gets a part of what the others have left.

**Cost:** A busy store cannot use its idle neighbour's part. It gets its part of the rest with each new report.

**Test:** `tests/cells/test_as_on_one_cell.py`, `test_stores_in_one_share_of_a_report_together_get_its_free_space`. It cannot run without the fix. The tester's script showed the bug before, and does not now.
