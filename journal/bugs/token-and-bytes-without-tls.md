# Tokens and bytes could travel without TLS

**Known issue (loss).** Rucio's client follows a store's [redirect to plain http](../../docs/storage.md), for a file that is listed there already.

**Open for Rucio's client.**

**Found by** a reading of the manual's limits, by a model.

**How it showed.** A signed `root://` URL sent its token in the clear. dCache and EOS could redirect bytes and dumps to plain http, and Adler-32 does not show a forgery.

**Cause.** The site's server chose whether TLS was used, and Kestrel accepted its choice.

**Fix.** A token is signed only into `roots://` or `xroots://`, and Rucio's client is shown a protocol for that scheme. Neither Kestrel nor its client follows a redirect to plain http.
Such a disk then passes no check, so nothing new is listed there. That refusal is never taken for a loss. The attribute `without_tls=true` gives the old behaviour.

**Cost.** Jobs must trust the door's certificate, and EOS needs one more setting. Before another store pulls from a dCache or EOS, Kestrel reads one byte of the file, and gives up if that is redirected to plain http. That is one more GET for each such copy.

**What is left.** A file that is listed at such a store already still gets a signed URL, and Rucio's client follows its redirect. To withhold or relay that URL, the catalogue would have to record that the store redirects so. That is not built.
A store with pools of both kinds may also send Kestrel to one and a copy's destination to the other.

**Tried.** `roots://` without the second protocol: `rucio download --protocol root` fetched nothing.

**Test.** `tests/drivers/test_streaming.py`, at a real XRootD, and `tests/transfers/test_plain_http.py`.
