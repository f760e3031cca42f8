# An S3 store that throttles is marked as sick, and its rule gets stuck

**Open.** No fix has been tried.

**Found by** an independent test of outside systems, by a model.

**Kind:** broken promise. **Promises:** S3; storage.md, "A store that is busy is not marked as sick ... and no rule gets stuck over it".

**Trigger:** plain load. AWS and Ceph (`rgw_common.cc`) throttle with 503 and the code `SlowDown`, not 429. A proxy before real SeaweedFS answers so to every third request.

**Expected:** the work slows down. **Got:** `store.sick` and `rule.stuck`, with "S3 answered 503 to HEAD". In a trial by hand, one `SlowDown` also failed a file of `kestrel upload`, with no retry.

**Runs:** 3 of 3. **Control:** the same refusals with 429.

**Cause:** `storage/s3/calls.py:95` knows busyness by the body's code. A HEAD has no body, so its 503 counts as unreachable, and each copy begins and ends with one. `storage/webdav/session.py:244` and `:278` wait and pace only for 429.

**Same mistake elsewhere:** `client/stores.py:131`. `calls.py:17` lacks the codes of MinIO (`SlowDownRead`, `SlowDownWrite`) and SeaweedFS (`ErrTooManyRequest`, `ErrRequestBytesExceed`).

**A fix to try:** at S3, treat 503 like 429 in `Session`, while the store answers other requests.

**Test.** `tests/known/outside/s3-slowdown-makes-store-sick.py`, which is expected to fail.
