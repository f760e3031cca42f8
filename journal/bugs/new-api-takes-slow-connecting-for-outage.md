# A new API process took its slow connecting for an outage

**Found by** CI with `--cells 3`, at a load of 200.

**How it showed.** Twice, the first call after signing in at a new API got 503, "The catalogue is not answering".

**Cause.** The process listened with one connection. While a call held it, the watch had to open another, and a second of that counted as silence.
Delaying new connections by 2 s gave the same answer to the same call. We did not have the API's logs from CI, so that this happened there is inferred.

**Fix.** It opens three connections before it listens. If all are in use and nothing commits, a slow further one still counts as silence.

**Cost.** It listens later by the time of one connecting, and by 5 s at most.

**Test.** `tests/api/test_first_calls.py`.
