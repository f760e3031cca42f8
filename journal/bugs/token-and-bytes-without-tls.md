# Tokens and bytes could travel without TLS

**Fixed, up to a limit.**

**Found by** a reading of the manual's limits, by a model.

**How it showed.** A signed `root://` URL sent its token in the clear. dCache and EOS could redirect bytes and dumps to plain http, and Adler-32 does not show a forgery.

**Cause.** The site's server chose whether TLS was used, and Kestrel accepted its choice.

**Fix.** A token is signed only into `roots://` or `xroots://`, and Rucio's client is shown a protocol for that scheme. Neither Kestrel nor its client follows a redirect to plain http.
Such a disk then passes no check, so nothing new is listed there. That refusal is never taken for a loss. The attribute `without_tls=true` gives the old behaviour.

**Cost.** Jobs must trust the door's certificate, and EOS needs one more setting. Before another store pulls from a dCache or EOS, Kestrel reads one byte of the file, and gives up if that is redirected to plain http. That is one more GET for each such copy.

**Rucio's client.** It follows any redirect. So the store's record now says when Kestrel has met one, in a check or in one byte that it reads each minute at a dCache or EOS disk.
The store then takes no writes, and readers get a signpost at the API, which follows no such redirect. A passed test ends that, or an hour of sound readings. One would not do, since a store may have pools of both kinds.

**The limit.** A store chooses its redirect for each request, after the URL is signed, and tells only the client. So a store that redirects only that client looks like a sound one to Kestrel, and only passing all bytes through Kestrel would protect it.
At tape nothing is read unasked, since that could start a recall. `test_a_program_that_follows_any_redirect_reads_over_tls` is expected to fail.
A store with pools of both kinds may also send Kestrel to one and a copy's destination to the other.

**Tried.** `roots://` without the second protocol: `rucio download --protocol root` fetched nothing.

**Test.** `tests/drivers/test_streaming.py`, at a real XRootD, and `tests/transfers/test_plain_http.py`.
