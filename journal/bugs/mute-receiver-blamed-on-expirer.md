# A receiver that took no connection was taken for a fault of the expirer

**Found by** an independent test of webhooks and rights to register, by a model.

**How it showed.** With a receiver whose TLS handshake never ended, the sender raised an exception. So the webhook had no error and no rest, and no other machine got a try.

**Cause.** The sender caught a connection that was refused or broke, but not one that timed out.

**Fix.** It catches every error of the HTTP client.

**Test.** `tests/catalogue/test_webhooks.py`, `test_a_receiver_that_takes_no_connection_has_failed`.
