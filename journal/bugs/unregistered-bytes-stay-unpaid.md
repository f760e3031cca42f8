# Early writes that were never registered stayed, with no payer

**Fixed.**

**Found by** a reading of [the fix for `--no-register`](no-register-upload-succeeds-and-is-deleted.md), by a model.

**How it showed.** An account with a quota of 100 bytes broke off an early write of 100 on three days, and 300 lay at the store. Only an audit removed them.

**Cause.** Their record ended after a day, and with it their count against further early writes.

**Tried.** Deleting them after a day, or beyond the quota. That was [KS5's fix](KS5-unpaid-bytes-at-signed-paths.md), and it lost what a client had reported as written.

**Fix.** The record [lasts as long as the bytes](../writes-are-sources.md), and they count against each further write by Rucio's client, at every store under the same limit. `kestrel unregistered` lists and deletes them.

**Cost.** Killed jobs use up an account's room for that client until it deletes their writes, or the audit does. They stop no rule and no `kestrel upload`.

**With several cells,** a name's cell judged its write by its own records alone, so an account could leave its whole quota once in every cell. Asking the others at each write was built, and taken out: a usual charge asks no other cell, so that a slow one holds up no upload.
Charging these bytes to the cell's allowance would have let them stop rules and `kestrel upload` too. Now each steward trades its cell's sums with cell 0 every 5 s. The sizes are measured in the background anyway, so that adds to a delay which was there. An absent cell's last word stands.

**Test.** `test_writes_that_are_never_registered_do_not_pile_up_beyond_the_quota`, and `test_unregistered_writes_in_one_cell_stop_further_ones_in_another`. The second demanded the refusal at once, and now lets the stewards take a round first. [It is as strict as the promise](../second-readings/late-fixes.md#unregistered-writes).
