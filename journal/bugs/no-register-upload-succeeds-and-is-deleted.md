# `rucio upload --no-register` succeeds, and its bytes are deleted

**Found by:** the clients

**How it showed:** The command exited with 0. Its bytes were over the quota, and went within seconds. Within the quota they go after a day.

**Cause:** Kestrel takes it for a `--register-after-upload` that broke off.

**Fix:** The client makes the same calls with either option until its write has ended, so silence no longer counts as failure. A path becomes loose only when its registration is asked for.
Until then nothing but the audit deletes there. The bytes can be registered for a day, and are then a dark file, with the audit's report, grace and two dumps.
A registration that is refused for quota has told its client so, and that account's bytes for the file go at once.

**Cost:** Part of [KS5's fix](KS5-unpaid-bytes-at-signed-paths.md) is undone. A write that broke off stays until an audit, with no payer, and at a store without dumps for good. That is [an open bug](unregistered-bytes-stay-unpaid.md).
Such bytes count against further early paths for one day only. A registration of the same name at that store within the day still takes each earlier write for a try of its own.

**Not taken:**
- Refusing it. A program that writes with `no_register` and calls `add_replicas` later is sound.
- Registering the bytes unasked, which would list a write that was cut short.
- Telling whole writes by the client's trace. It has no token, and a pilot sends none.

**Test:** `test_what_nobody_asks_to_register_goes_only_by_the_audit` and `test_what_is_written_early_stays_and_no_more_is_signed_beyond_the_quota`. Both failed without the fix.
