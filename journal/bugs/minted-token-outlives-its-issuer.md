# A token for root outlived the issuer through which it was minted

**Fixed.**

**Found by** an independent test of access, by a model. The minter got 401, and the minted token added an account.

**Cause.** A change of trust deleted tokens by their `identity`. A minted one has its person in `minter`.

**Fix.** Dropping an issuer deletes what its people minted, and revokes its sign-ins, so that trusting it again revives none. A new audience or scope deletes what any issuer's people minted. The upgrade deletes those of issuers that are gone.

**Cost.** Such robots need new tokens. Changing the groups, or adding an issuer, leaves them.

**Test.** `test_a_minted_token_ends_with_its_minters_issuer_and_no_other` in `tests/api/test_ways_back_in.py`, which fails without the fix.
