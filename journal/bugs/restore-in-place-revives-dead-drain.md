# A restore in place believed a store dead, and sent to the backup's webhooks

**Found by** an independent test of the new mechanism, by a model. It was never released.

**How it showed.** After `kestrel restore --in-place`, a drain was still `--dead`, which [can write good bytes off](restore-revives-dead-drain.md). Webhooks went on, though it might be a trial.

**Cause.** It lacked two steps of every other restore.

**Fix.** It takes both.

**Cost.** Its webhooks wait until deletion is resumed.

**Test.** `tests/launcher/test_own_server.py`, `test_a_restore_in_place_believes_no_store_dead_and_sends_to_no_webhook_yet`.
