# Tokens and bytes can travel without TLS

**Open.** **Found by** a reading of the manual's limits, by a model.

**How it shows.** A signed `root://` URL sends its token in the clear. dCache and EOS may redirect bytes and dumps to plain http, and Adler-32 does not show a forgery.

**Cause.** The site's server chooses whether TLS is used, and Kestrel accepts its choice.

**Tried,** with `xrdcp` at XRootD 5.9.2:

| Way | Outcome |
|---|---|
| Signing only `roots://` URLs | It reads where the job trusts the store's authority. Any other job, which reads today, fails. Not taken |
| The same, built into the API and tried with Rucio's client | The test below passes, but `rucio download --protocol root` fetches nothing: it finds no protocol of the store's for that URL. Undone |
| `xrootd.tls all` at the site | The same `root://` URL then needs TLS, and reads. The manual's configuration has that line now, but nothing checks it |

Refusing redirects to plain http was not tried. It would shut out dCache and EOS as they come, and a copy's redirect is followed by its destination, where Kestrel has no say.

**Test.** `tests/drivers/test_streaming.py`, `test_no_token_is_signed_into_a_url_without_tls`, which is expected to fail.
