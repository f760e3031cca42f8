# The last administrator can be locked out

**Found by** a model, as a lead with no script.

**How it showed.** The account root stays an active administrator, but its last member could be removed. Then the only other administrator could be demoted, suspended or retired too.

**Cause.** The guard was on the account, and not on anyone's being able to act as it.

**Fix.** `access.keeping_an_administrator` refuses a change of accounts or members, a grid file or a retirement after which no person with a password or at an issuer could act as an administrator.

**Cost.** To shut the last administrator out, add another first. The settings were [guarded later](setting-shuts-out-last-administrator.md).

**Test.** `tests/catalogue/test_stale_grid_files.py`: `test_the_last_administrator_who_can_sign_in_stays`.
