# One client's reset cut other clients' connections

**Found by:** a model that tested 0.6

**How it showed:** 42 of 200 calls failed while another client reset its connections, and nothing was logged.

**Cause:** On newer Pythons, a failed write or `unwrap` leaves an error in OpenSSL's queue of that thread, and the next connection that has to wait takes it for its own.

**Fix:** The server and the client empty that queue after each failure. Another model wrote the patch. The connections to stores and to the catalogue were not examined for the same mistake.

**Cost:** 23 µs for each failure, as its author measured.

**Test:** `tests/drivers/test_ticks.py`, `test_one_peers_reset_cuts_no_other_connection`. The client's lines have none.
