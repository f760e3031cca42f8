# The feed told of two deletions of one uploaded replica

**Found by:** the fault test, once its bound on `replica.deleted` was strict again. Seed 73061 had 10 such files.

**How it showed:** A reader heard `replica.uploaded` once, and `replica.deleted` twice.

**Cause:** The client's path was cleared away without an event only while Kestrel's copy was still at that store. If the copy went first,
as when its rule had ended, the path got an event of its own.

**Fix:** A path that was handed in, and copied or answered `pending`, gets no event.

**Cost:** An upload that fails after it was answered `pending` has its `upload.failed` or `replica.bad`, and no `replica.deleted` afterwards.

**Test:** `tests/transfers/test_upload_copies.py`, `test_the_clients_path_has_no_event_even_if_it_outlives_the_replica`. It failed without the fix.
