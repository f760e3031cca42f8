# Testing a Ceph store closed it

**Fixed.**

**Found by:** a model that tried Kestrel as a user, with Ceph 16.2

**How it showed:** The store took copies well until `kestrel store test`. Then it failed the step `upload`, and got no new rules.

**Cause:** That server heeds an unsigned `x-amz-copy-source`, so Kestrel rightly gives no client a URL to write there. The test took Kestrel's own refusal for the store's failure.

**Fix:** The step is [not tested](../untried-steps.md), and says why. Uploads there are refused as before, and Kestrel carries the copies.

**Cost:** None.

**Test:** `tests/drivers/test_s3.py`, `test_a_server_that_can_take_no_uploads_passes_for_copies`. It uses SeaweedFS, with only the way of signing that lets the header through.
