# Copies from S3 fail for ever at a store that cannot reach the API (K50)

**Open.** No fix has been tried.

**Found by** an independent test of stalls, by a model.

**Harm:** stuck. **Promises:** B2 (a rule is met once its sites are reachable), U1, OS5 (copies out of S3 go on while the API is down).

**Takes:** One ordinary fault. A WebDAV store's pulls do not reach the API's port, as behind a site's firewall. The movers do reach it. There is no third store to go round by.

**Expected:** Kestrel carries the bytes itself, as it does when the API is down.

**Got:** The rule was stuck after 2 minutes and 9 attempts. `rule explain` blames "the link from CLOUD", and sends the user to the operators of both stores. It does not name the API, and that link is well.

**Cause:** `storage/s3/outbound.py`, `Outbound.copy`. After a failed pull it asks whether the mover reaches the API. If so, it never turns to `_carry`.

**Runs:** 2 of 2. The control, with no cut, passed.

**A fix to try:** Carry the bytes after some failed pulls to one destination.

**Test.** `tests/known/stalls/k50-copy-from-s3-needs-the-api.py`, which is expected to fail.
