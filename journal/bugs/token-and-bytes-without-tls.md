# Tokens and bytes could travel without TLS

**Found by** a reading of the manual's limits, by a model.

**How it showed.** A signed `root://` URL sent its token in the clear. dCache and EOS could redirect bytes and dumps to plain http, and Adler-32 does not show a forgery.

**Cause.** The site's server chose whether TLS was used, and Kestrel accepted its choice.

**Fix.** A token is signed only into `roots://` or `xroots://`, and Rucio's client is shown a protocol for that scheme. Neither Kestrel nor its client follows a redirect to plain http.
Such a disk then passes no check, so nothing new is listed there. That refusal is never taken for a loss. The attribute `without_tls=true` gives the old behaviour.

**Cost.** Jobs must trust the door's certificate, and EOS needs one more setting. For a file that is listed at such a store already, other programs still follow its redirect: Rucio's client, and a copy's destination.

**Tried.** `roots://` without the second protocol: `rucio download --protocol root` fetched nothing.

**Test.** `tests/drivers/test_streaming.py`, at a real XRootD, and `tests/transfers/test_plain_http.py`.
