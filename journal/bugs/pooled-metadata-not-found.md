# Behind a pooling proxy, a look at a file's metadata got 404

**Found by:** a lead from an independent test of the fixes to uploads, by a model

**How it showed:** In the test. One client listed its account's scopes. Another of that account then asked, on the same connection, for an upload with no dataset or rule.

**Cause:** Those two calls in a row are [the sign of a repeated upload](rucio-upload-repeat-does-not-finish.md), and one connection was taken for one client.

**Fix:** The two calls must also agree in their token, in the program that they name, and in `X-Forwarded-For`.

**Cost:** Two runs of one program that share a token and an address still look alike. Nothing in their calls tells them apart.

**Test:** `tests/rucio/test_claims.py`, `test_a_file_is_hidden_only_from_the_client_that_has_just_listed_its_scopes`. It failed without the fix.

**Not taken:** Believing no connection that comes from a proxy. Every repeat by the Python class would then leave its file without its rule.
