# With Rucio's client, someone who had left a group kept its account for 12 hours

**Fixed.**

**Found by** a reading of the manual's limits, and then shown on real processes, by a model. He made datasets as the group after the issuer's token had ended.

**Cause.** The token that Rucio's client gets in exchange always lasted `api.token_life`.

**Fix.** For a membership that a group gives, it ends with the issuer's token. The upgrade ends those that exist.

**Cost.** Those users of Rucio's client sign in as often as the issuer's tokens end. Members who were entered by hand do not.

**Test.** `test_the_stock_client_signs_in_by_browser` in `tests/cli/test_browser_login.py`.
