# Second reading: the tests that fills, listings, marks and unlogged dumps changed

A model that wrote none of them read each against the diff. No limit, timing, workload or seed was eased.

| Earlier test | Verdict |
|---|---|
| The expected failure of `change-hides-put-back-cell-0` | Stricter. Its replacement in `tests/cells/test_mending.py` has the same assertion, for one and three later changes. It adds the refusal to follow, no alarm for an older trace, and the grid after a restore |
| `test_a_follower_that_stops_half_way_leaves_nothing_and_another_finishes` | As strict. It changes `site` in place of `zone`, since an attribute that no rule names leaves no trace. It demands the same three rows in the same order |
| The walk's test in `tests/catalogue/test_waiting_copies.py` | As strict. It takes the same two batches of two through `fills`, with the same bills, and the expirer must still finish the rest |
| `test_a_download_that_breaks_off_leaves_nothing_in_the_catalogue` | As strict. It looks where the parts now go, and a part in either table needs its row in `dumps`, which must be empty too |
| The list of loops in `tests/catalogue/test_set_aside.py` | Only names changed |
| The mutations `revision-after-old-serials` and `followers-take-turns` | The same changes and tests, where the lines now stand |
