# In overload, a rule on a dataset or container that lies in many cells is refused for good as "too large" (422), however small it is

**Known issue (wrong answer).** In overload, a rule on a dataset or container that lies in many cells is refused for good as "too large" (422), however small it is.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** Flood the API with look-ups. State a rule on a container of 20 datasets of ten files, one in each cell. After 23 to 25 s `kestrel rule add` exits with 1:
"This call needed more time in the catalogue than one may have, so it was stopped. Ask for less at a time, or narrow it." No client repeats that. Without the flood it takes 1 to 4 s.
On 35 cells and 14 machines, the mix's rule on 3 million files got the same answer after 24.7 s. The mix states that rule once, so this would explain the two runs in which it made no copy. Their answers were not kept.

**Cause.** `following.follow` (catalogue/parts/following.py) runs `_follow_own` and `_follow_upward` for one part after another, with about a dozen statements each, and `parts.of_each` joins the cells in turn.
Each statement waits for a turn of the busy process's loop, so the transaction passes 20 s. `Loans.lend` and `_ran_out` (api/gate/loans.py) go by the clock alone, and raise TookTooLong. The statements were counted from the code.
On 35 cells such a rule took 3 to 5 s at a load that the cluster sustained, and removing it 1 to 3 s. It holds its gates in every cell meanwhile.

**Test.** `tests/known/limits/busy-api-refuses-spread-rule.py`, which `make known` runs.
