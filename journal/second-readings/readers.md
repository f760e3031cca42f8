# Second reading: the tests that readers, the limit on readings and quicker imported deletions changed

A model that wrote none of them read each against the diff. None was eased, beyond what the new limit is meant to allow.

| Test | Verdict |
|---|---|
| `test_witnesses`: two tests of `scratch_loans`, deleted | Their table is gone. `cells/test_shares.py` has that a share moves only once it is given up, and that three cells keep to fewer slots than they are, though for movers and not for readings |
| `..._keep_to_the_slots_that_the_movers_leave`, now `..._keep_to_one_limit_together` | As strict for the new limit: three times as many files as slots, in 1, 4 and 6 processes. The bound itself is wider by design, since readings no longer come out of the movers' slots |
| The movers' slots, (36, 196) to (40, 200), and 9 to 10 in flight | Still exact. No test now bounds a store's copies and readings together, and the manual promises no such bound |
| `test_lone_witness`: two patches of the files in hand | Still one file. The bound by bytes, which the second used, is gone from the code |
| `cells/test_chores` | The same assertions, on `shares`. `LINGERS` is shortened only so that the test need not wait |
| `test_dark_evidence` | The mock gives the new pair, and still says that nothing is shared |
| `test_overlap` | An expected failure now passes, with its body unchanged |
| Patches moved from `Reaper` to `Proofs`, in tests and `faults/planted` | They replace the same method |
