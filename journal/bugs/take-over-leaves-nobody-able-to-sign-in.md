# Once root's shared sign-in was closed, a take-over shut everyone out

**Fixed.**

**Found by:** an independent test of restores, take-overs and access, by a model

**How it showed:** The take-over said that only root could sign in, and nobody could. Version 0.4 does the same.

**Cause:** It withdraws every way in but the user `root`, [which may have been removed](no-restore-without-roots-password.md).

**Fix:** The comparison that ends a take-over, and that `kestrel recover` repeats, looks whether any administrator can sign in. If none can, it enters root with a new password, as a restore does.

**Cost:** One query.

**Test:** `test_a_take_over_that_withholds_access_leaves_a_way_in` in `tests/launcher/test_roots_password.py`, which failed without the fix. The find's script, a real take-over, passes.
