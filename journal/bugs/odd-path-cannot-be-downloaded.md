# An adopted path with a space could not be downloaded from XRootD

**Found by** a reading of the manual's limits, by a model.

**How it showed.** The replica was listed as available, and its signed URL got 403.

**Cause.** A scope can name such a path only with escapes, which XRootD does not decode.

**Fix.** Its signed URL is a ticket at the API, which fetches the file with its own token and passes it on, ranges included.

**Cost.** Those bytes pass through the API, and only by https, whatever scheme was asked for.

**Not taken.** A token for the folder above, which [opens other files](k20-lent-token-opens-whole-store.md).

**Test.** `tests/drivers/test_streaming.py`, `test_a_path_that_no_token_can_name_is_read_through_the_api`.
