# A take-over revived root's former password

**Fixed.**

**Found by:** an independent test of restores, take-overs and access, by a model

**How it showed:** Root's password was changed while the third node was away, and that node then took over. The former password signed in as an administrator, and the present one did not.

**Cause:** A take-over that may lack writes withdrew every password but root's.

**Fix:** It [withdraws root's too](../giving-access-back.md), before the first call is served. The command then makes a new one. That had been tried and left out for fear of a lock-out, which `kestrel rotate root-password` now rules out.

**Cost:** Other copies of `rucio.cfg` stop working.

**Test:** `test_a_password_whose_change_the_survivor_lacks_stays_out` in `tests/launcher/test_roots_password.py`, which was an expected failure.
