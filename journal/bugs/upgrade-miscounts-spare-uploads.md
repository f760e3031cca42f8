# An upload that was open during the upgrade from 0.2 left a quota counter wrong

**Found by** an independent test of upgrades, by a model.

**How it showed.** `kestrel check` reported the counter `spare` for good, once an abandoned try beside a cached copy had been given up.

**Cause.** Migration 0172 counted only copies that had a `keep_until` of their own. The code also counts one with an open attempt beside it.

**Fix.** Migration 1501 counts again, as `kestrel check` does.

**Cost.** One pass over the replicas, in a catalogue that was founded by 0.2 or earlier.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_an_upgrade_counts_a_spare_copy_beside_an_open_upload`.
