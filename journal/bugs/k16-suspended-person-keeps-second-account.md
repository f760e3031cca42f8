# A suspended person went on through the second account that a browser login had made

**Fixed.**

**Found by** a reading of the manual's limits, and then shown on real processes, by a model. mei had a password, got `mei-0feeb0` by browser, and erased her group's dataset while suspended.

**Cause.** A name that was taken got a suffix, whoever had it.

**Fix.** A newcomer with the name or the email of a `user` account gets nothing until an administrator enters them, unless that account belongs to another subject of their issuer. That exception also frees an innocent namesake of someone suspended. Whoever has a second account already follows no group while the first is not active.

**Cost.** An administrator's step for such a newcomer. Someone whose name and email both differ cannot be recognised.

**Rejected.** Linking by name: people choose it.

**Test.** `test_someone_who_may_have_an_account_gets_no_second_one` in `tests/api/test_ways_back_in.py`, which fails without the fix. For the upgrade, `tests/catalogue/test_access_upgrade.py`.
