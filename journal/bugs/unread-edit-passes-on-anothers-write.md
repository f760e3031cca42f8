# A job whose edit never arrived was told of success

**Found by** a reading of [the rule for claims](../claims-by-name.md), by a model.

**How it showed.** Two jobs of one account got a path each, and neither kept its cookie. One wrote the original. The first claim succeeded, though it could be the other's, whose bytes nobody had read.

**Cause.** Only a path that was known to have other bytes counted against a claim.

**Fix.** A claim with no cookie fails while a live path of its account has neither passed nor been answered.

**Cost.** A sound job that renews its token between its write and its claim is refused if another try of that file has died within `upload.window`. Its bytes are listed, and a rerun succeeds.

**Test.** `tests/rucio/test_own_bytes.py`, `test_an_edit_that_never_arrived_does_not_pass_on_another_jobs_write`. The test of two jobs with the same bytes sent just these calls and expected success. Its jobs now keep their cookies, as Rucio's client does.
