# With several cells, some figures are stale or partial

**Known issue (wrong answer).** With [several cells](../../docs/cells.md), a container's totals, and a dataset's at each store, can count half of a change that is made during the call.

**Open.** It is partly fixed.

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A spread container's totals, and a dataset's at each store, can count half of a change that is made during the call.

**Cause.** Each part is read by itself. A change holds only its own dataset's gate. If it held those of all containers above it, one stranded branch would stop their other datasets too.

**Fixed so far.** `quota_left` in a rule's answer could be 2 s old, and is now read anew for each batch of answers. The dashboard's busiest rules and worst links were chosen among each cell's own, and are now chosen from all. That costs a read of every cell for each batch of rules under a finite limit, and more rows for each view of the dashboard. `tests/cells/test_as_on_one_cell.py` tests the quota and the rules, and failed without the fixes.

A dataset's own length and bytes are now read with its gates held in all parts. That makes the read a crossing, which prepares nothing, and changes to several parts wait for it. `tests/cells/test_totals.py` tests that.

**Test.** `tests/known/test_several_cells.py`: `test_a_spread_containers_totals_have_all_of_a_change_or_none` is expected to fail.
