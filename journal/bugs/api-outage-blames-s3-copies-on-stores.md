# While the API was down, copies out of S3 were held against their stores

**Fixed.**

**Found by** a reading of the code, by a model, and then forced. A 503 from the API counted against the S3 store, and a cut connection against both ends and their link.

**Cause.** A WebDAV store pulls from S3 through a redirect at the API, and nothing asked whether that had answered.

**Fix.** After a failed pull the mover asks for the redirect itself. If none comes, the failure counts against no store, and the mover carries the bytes until one does, asking every 30 s.
Merely waiting was rejected: a mover that can never reach `tokens.issuer` would then excuse a broken destination for ever.

**Test.** `test_while_the_api_is_down_no_store_is_blamed_and_copies_out_pass_through_kestrel` in `tests/drivers/test_s3.py`, which fails without the fix.
