# A limit that gains a store while a cell is away forgets that cell's bytes there

**Fixed.**

**Found by:** an independent test of several cells, by a model.

**How it showed:** An account had 90 kB at a store, in a stopped cell. The store came under its limit of 100 kB, and a rule for 60 kB more was accepted.

**Cause:** [An earlier fix](grid-change-without-a-cell-stops-uploads.md) took the absent cell's allowance for the old stores as a bound on its use at the new ones.

**Fix:** That part of the fix is undone: an allowance bounds only the stores that it was lent for. The cell's last tally of the store would not do instead, since it lacks what the cell took just before it went. A store that leaves a limit goes on counting meanwhile, since the absent cell's allowance would hold for it if it came back.

**Cost:** Charges under such a limit get 503 until the cell is back, as in 0.4.

**Test:** `tests/cells/test_absent_cell.py`, `test_a_store_that_comes_under_a_limit_meanwhile_lets_nobody_pass_it`. It failed without the fix. It replaces a test that demanded that such a charge be accepted.
