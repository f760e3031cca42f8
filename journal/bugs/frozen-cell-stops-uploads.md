# One frozen cell stopped nearly all uploads in the others for 20 s

**Found by:** [the fault test on three cells](../fault-testing/runs.md#on-three-replicated-cells), with seed 3404.

**How it showed:** Cell 2 was frozen. Uploads of files in cells 0 and 1 fell from 14 a second to one, until a transaction's time limit ended. The first form of the check passed, since it counted the absence's last seconds.

**Cause:** A batch of the API was borrowing quota, and waited for cell 2 with its locks in the other two. Silence was noticed only as a cell joined a crossing.
And a borrower locked every payer of its batch alone: other accounts, and the stores, though these had no capacity to share.

**Fix:** A crossing that lasts for over a second probes its cells, and drops its connection to one that cannot commit. A borrower locks only the payers that lack, or that its commit would lock alone anyway, and may be idle with them for 5 s.
A branch that is prepared when its leader goes away still keeps those locks until that is back.

**Test:** `cells/test_across.py`, `test_a_crossing_lets_go_when_one_of_its_cells_falls_silent`, and `cells/test_quota.py`, `test_borrowing_holds_up_only_the_account_that_lacks`. Both failed without the fix. The 5 s have no test.
