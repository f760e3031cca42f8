# A token that expired during the settling left `rucio upload`'s file out of its dataset

**Fixed; the rest is assumed.** A second site saves the file within a second, so the token need not outlast the settling. With no second site it must, and [no server can mend that](../upload-attempts.md#what-no-server-can-mend). Tests: `rucio/test_token_expiry.py`. The rest of this page is from before [the attempt's record](../upload-attempts.md).

**Found by:** an independent test of the last release's programs, by a model.

**How it showed:** With 15 s left of a bearer token and a settling of 25 s, the client waited, failed to attach the file, and exited with 0.

**Cause:** The client attaches only after its claim, which outlasted the token. It renews a sign-in by password after a 401, but never reads a bearer token again.

**Fix:** The client attaches even if its claim fails. So a claim made with an issuer's token, for the caller's own file that has no dataset and no rule, fails once
under 20 s of the token are left. The file joins its dataset, the client reports a failure, and Kestrel carries on. No expired token is accepted, and no unsettled file confirmed.
`kestrel upload` attaches first. It exited with 1 if its login ended during its wait, and now with 75.

**Cost:** Such a claim fails even if the file would have settled within those seconds.

**What is left:** The upload fails where 0.2 finished it, and later files need a repeat with a fresh token. So does the attach with `--register-after-upload`, or
for a file that has a dataset or a rule already, or if the token expires before the claim. Without `--legacy` the command exits with 0 whatever the server answers.

**Test:** `transfers/test_upload_troubles.py`, `test_rucios_wait_ends_while_an_issuers_token_can_still_attach`, and `cli/test_single_failures.py`,
`test_a_login_that_ends_during_the_settling_asks_for_a_repeat`. Both failed without the fix. The reproducing script is clean. `rucio/test_token_expiry.py` is an expected failure.
