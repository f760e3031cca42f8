# Early writes that were never registered stayed, with no payer

**Fixed.**

**Found by** a reading of [the fix for `--no-register`](no-register-upload-succeeds-and-is-deleted.md), by a model.

**How it showed.** An account with a quota of 100 bytes broke off an early write of 100 on three days, and 300 lay at the store. Only an audit removed them.

**Cause.** Their record ended after a day, and with it their count against further early writes.

**Tried.** Deleting them after a day, or beyond the quota. That was [KS5's fix](KS5-unpaid-bytes-at-signed-paths.md), and it lost what a client had reported as written.

**Fix.** The record [lasts as long as the bytes](../writes-are-sources.md), and they count against each further write by Rucio's client. `kestrel unregistered` lists and deletes them.

**Cost.** Killed jobs use up an account's room for that client until it deletes their writes, or the audit does. They stop no rule and no `kestrel upload`. Each cell counts its own.

**Test.** `test_writes_that_are_never_registered_do_not_pile_up_beyond_the_quota`.
