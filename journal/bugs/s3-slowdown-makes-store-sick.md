# An S3 store that throttles is marked as sick, and its rule gets stuck

**Fixed.**

**Found by:** an independent test of outside systems, by a model

**How it showed:** A proxy before a real SeaweedFS answered every third request with 503 `SlowDown`, as AWS and Ceph throttle. The store became sick and its rule stuck. One such answer also failed an upload.

**Cause:** Only 429 was waited out. A HEAD has no body, and a pulling store passes on only the status, so both counted as an outage.

**Fix:** `model/throttling.py` knows a busy answer, for the daemons and the client. After a 503 to a HEAD, a GET of one byte shows whether the store throttles or is down. After one to a pull, Kestrel asks the source itself.

**Cost:** One more request for each 503 that has no body.

**Test:** `tests/drivers/test_s3_hindered.py`. It failed without the fix.

**Also weighed:** Taking every 503 for throttling would hide a store that is down behind its proxy.
