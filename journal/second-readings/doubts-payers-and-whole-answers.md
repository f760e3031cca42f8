# Second reading: the tests that changed with old marks, payers and whole answers

A model that had not written the changes read them. No limit, timing, workload or seed was eased.

| Test | Verdict |
|---|---|
| `cells/test_uploads_rule.py`, the upgrades | As strict for the decided mechanism, and they now pass a year. Two that demanded a kept mark contradict it, and rightly went. Migrations 1880 and 2020 no longer run there, since 2700 overwrites their marks |
| `audit/test_import_whole.py`, the lifetimes | As strict. Each former problem must now be listed under `later_ends`, and the two expected failures pass with their assertions |
| The same file, the unknown field | As strict. `obsolete` takes the place of `transient`, which must now arrive |
| `catalogue/test_payers_model.py` | Stricter: each copy that `spare` keeps must be paid for. It does not see what the reaper keeps besides, such as [tape for an undo](../bugs/waiting-erasure-keeps-tape-for-free.md) |
| `unit/test_narrowing.py` | Stricter. The old case stays, beside a new one |
| `catalogue/test_set_aside.py`, `benchmarks/test_background.py` | Each lists one new loop or table, with a true reason |
| `mutations/test_table.py` | As strict for every mutation that lies in a function |
| Four driver tests, `problems()` for `dict()` | As strict. A step that was not tried raises `KeyError` there |
| `drivers/test_tape_selftest.py` | Its two older tests ask only for no problem, which a step that was not tried now meets too. They now also demand that each was tried |
| The script of the paused rule | `test_waiting_copies.py` covers it on a rig, and adds a stranger's rule. It uses no tape and no real pause, on which the charge does not depend |
| The scripts of the slow mount and the S3 peer | Covered at the driver. No test asks the route whether the store stays open, or sees the command's `NOT TESTED`. On a real cluster the command showed it and exited with 0 |
| The script of the failing source | Covered with 3 files for 15, which is the harder case. The new test had taken its neighbour's `slow` mark, which is back |
| `catalogue/test_clock.py` | As strict: the shown date must be the new one, and it also pins the earlier reading |
| `catalogue/test_forecast.py` | It asks the listing and no longer the rule's answer, as decided. That answer must still say that it may lack some |
| `transfers/test_returning_stores.py` | Stricter: with the sampler off, both losses must be unlisted, and nothing else |
| `cells/test_totals.py`, the container | Moved unchanged, and too weak before and after: it calls the sum, and [the route counted again](../bugs/container-counted-again-by-halves.md) |
| `api/test_true_answers.py` | Only assertions were added |
| The limit's test for [the accounts](../bugs/k37-accounts-miscount.md) | Unchanged. A design exists that would pass it, so it shows a known issue and no limit |
