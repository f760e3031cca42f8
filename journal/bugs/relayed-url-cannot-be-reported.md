# A signed URL that goes through the API could not be reported

**Found by** an independent test of connectors and readers, by a model.

**How it showed.** A job reported the URL of a lost file with a space in its path, and was told "This URL is at none of the stores". The replica was not mended.

**Cause.** Such a URL is [a ticket at the API](odd-path-cannot-be-downloaded.md), and `replica_at` knew only the stores' own URLs.

**Fix.** It takes the store and path from a ticket that the cluster has signed, expired or not. The ticket gives no right there.

**Cost.** None.

**Test.** `tests/drivers/test_streaming.py`, `test_a_path_that_no_token_can_name_is_read_through_the_api`.
