# Calls at `x509.port` are in no metric, and their answers have no `X-Request-Id`

**Known issue (broken promise).** Calls at `x509.port` are in no metric, and their answers have no `X-Request-Id`.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** 20 sign-ins with a certificate, and 5 that are refused. `/metrics` shows 0 for `GET /auth/x509`, and no answer has the header. So no alert can see jobs' sign-ins fail. That port serves every other route too.

**Cause.** `Door.follow` in `api/access/certificates.py` makes its `Server` with neither `count` nor `take`, and a connection has a name only with `take`.

**Test.** `tests/known/access/certificate-port-is-not-counted.py`, which `make known` runs.
