# Early writes that were never registered stayed, with no payer

**Known issue (broken promise).** With several cells, each counts only its own [unregistered writes](../../docs/rucio.md#unregistered-writes). So an account can leave its whole quota of them once in every cell. `kestrel unregistered` lists and deletes those of all cells.

**Found by** a reading of [the fix for `--no-register`](no-register-upload-succeeds-and-is-deleted.md), by a model.

**How it showed.** An account with a quota of 100 bytes broke off an early write of 100 on three days, and 300 lay at the store. Only an audit removed them.

**Cause.** Their record ended after a day, and with it their count against further early writes.

**Tried.** Deleting them after a day, or beyond the quota. That was [KS5's fix](KS5-unpaid-bytes-at-signed-paths.md), and it lost what a client had reported as written.

**Fix.** The record [lasts as long as the bytes](../writes-are-sources.md), and they count against each further write by Rucio's client, at every store under the same limit. `kestrel unregistered` lists and deletes them.

**Cost.** Killed jobs use up an account's room for that client until it deletes their writes, or the audit does. They stop no rule and no `kestrel upload`.

**Still open.** A name's cell judges its write, and has only its own records. Asking the others at each write was built, and taken out: a usual charge asks no other cell, so that a slow one holds up no upload.
A fix would charge these bytes to the cell's allowance, which rules and `kestrel upload` would then feel too.

**Test.** `test_writes_that_are_never_registered_do_not_pile_up_beyond_the_quota`. `test_unregistered_writes_in_one_cell_stop_further_ones_in_another` is an expected failure.
