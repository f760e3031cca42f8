# Second reading: the tests of the upgrade and of receipts

A model that wrote none of them read each against the diff.

| Earlier test or script | Verdict |
|---|---|
| `test_a_start_migrates_only_once_no_older_process_beats` | It asserted the bug. Its replacement is stricter |
| `test_a_cell_that_has_yet_to_migrate_is_only_unavailable` | Its replacement no longer called `watch`. That is restored |
| `test_a_running_cluster_of_0_5_is_upgraded` | Stricter, since every program must run afterwards. No shape has the sizes of eight cores, so only the opt-in `test_upgrade_as_shipped.py` covers those |
| `tests/support/orders.py` and `clocks.py` | As strict about windows. They note a receipt in SQL, so they no longer show that an API process gives any |
| `test_schema.py`, `test_last_release.py`, `test_last_copy_and_caches.py`, the mutations and the made-up migrations | As strict. Names changed, and 0.6 was added |
| The scripts about undo windows | As strict. They now find copies under the new form of paths |
| `upgrade-of-cells-answers-500` | As strict, and it checks that the cell was kept waiting |
| `upgrade-closes-api-machines-port` | **Weaker.** It begins on the API's machine, as its control did. It shows that the manual's new order works. In the old order the port still closes |
