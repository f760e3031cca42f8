# Signing out with very many derived tokens could time out

**Found by** a model that traced a failure in CI. It was never released.

**How it showed.** The test of [the fix that bred it](many-tokens-cannot-be-revoked.md) got 503 in one run of four.

**Cause.** The token's descendants were found by a join. Once the table had been analysed, with nearly every token of one parent, that ran past the transaction's limit.

**Fix.** Each member's children are looked up by themselves.

**Cost.** None.

**Test.** `tests/api/test_ways_back_in.py`, `test_an_account_with_very_many_tokens_loses_them_all`, which now analyses the table first. It then failed without the fix.
