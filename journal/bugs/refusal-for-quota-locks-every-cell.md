# Each refused call of an account over its quota locked that account in every cell

**Found by** a run with 9 billion files on 115 cells, in which a busy account had 17 TB of its 10 TB.

**How it showed.** Its calls timed out on each other's locks, and queued for the cluster's one right of way: 6,862 waits of over a second. 4,300 uploads and 500 rules got no answer in 10 s.

**Cause.** The work planned on its own cell's use, which fitted. It learnt otherwise only by trying to borrow, with the payer locked in all cells. An account that had nearly spent its limit did the same.

**Fix.** Before it locks anything, `allowances.cover` looks at cell 0. If that has too little to lend, it looks at all cells that answer. If the charge seems not to fit, the work is planned again on the use in all cells, which was already the only try that may refuse.
So the look refuses nothing by itself. A charge that does fit borrows under locks, as before.

**Cost.** Borrowing for an account takes one more read of cell 0, and one of every cell if cell 0 has too little. A refusal still takes three tries, two of which read every cell, and the calls in its batch share those.
A brief memory of the look would save two tries. It was not built, since it would make a call that fits need every cell for that time. The fix has not been run on 115 cells.

**Test.** `tests/cells/test_quota_costs.py`.
