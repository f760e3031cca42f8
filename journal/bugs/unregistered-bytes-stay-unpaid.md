# Early writes that are never registered stay, with no payer

**Known issue (broken promise).** What `rucio upload --register-after-upload` wrote before it broke off, or `--no-register` wrote, has no payer and can pass the quota. It stays until [an audit](../../docs/audit.md), and for good at a store without dumps. If its registration is refused for room, it stays for a day.

**Open.**

**Found by** a reading of [the fix for `--no-register`](no-register-upload-succeeds-and-is-deleted.md), by a model.

**How it shows.** An account with a quota of 100 bytes breaks off an early write of 100 on three days, and 300 lie at the store. Only an audit removes them, so at a store without dumps nothing does.

**Cause.** That fix undid part of [KS5's](KS5-unpaid-bytes-at-signed-paths.md). A `--register-after-upload` that broke off has made the same calls as a `--no-register` that reported success, so neither's bytes are deleted. Their record ends after a day, and with it their count against further early writes.

**Tried.** Deleting them after a day, or beyond the quota. That was KS5's fix, and it lost what a client had reported as written, which is worse.

**Weighed, and not built.**
- Counting them for as long as they lie there. This is the fix to try. The record cannot simply last longer: it shields its path from the audit, and holds the file's name in its cell.
  It needs a record of its own, looks that see the bytes go, and a command to give them up. Without that command, a few killed jobs would use up an account's room for good.
- Deleting only what is shorter than its file. The client has stated no size.

**Test.** `test_writes_that_are_never_registered_do_not_pile_up_beyond_the_quota`, expected to fail.
