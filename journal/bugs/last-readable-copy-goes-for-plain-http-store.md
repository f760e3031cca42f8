# A store that redirects to plain http was written, and the only readable copy then went

**Fixed.**

**Found by:** an independent test of uploads and storage, by a model

**How it showed:** An EOS that redirects to plain http got a rule's copies, and the rule was OK. A large file there passed as a witness, and the copy at a sound disk was deleted. Then nobody could read the file, while the status said that all was well.

**Cause:** [The fix for TLS](token-and-bytes-without-tls.md) refused such redirects, which only a GET meets. A new copy is checked by a HEAD, and a large witness by a copy within its store, which was exempt.

**Fix:** A store of such a kind must serve a byte of each copy's source, also within the store, and a byte of each copy that it has pulled.

**Cost:** One more request for each copy to a dCache or EOS, and two for a copy within one.

**Test:** `test_no_copy_succeeds_at_a_store_that_nobody_may_read`. Both cases failed without the fix.
