# The tests that changed with unregistered writes

A model that wrote none of [that change](../writes-are-sources.md) read each against what it replaced.

| Test | Verdict |
|---|---|
| `test_look_before_registering.py`, deleted | Sound. It mocked a look that is gone. Tests of real bytes cover many writes and wrong figures |
| Four scripts in `tests/known`, deleted | Covered. The random model states wrong figures during outages, a test in the rig forces that, and the stock client tries a wrong MD5 and twelve writes |
| `test_bytes_go_whose_registration_afterwards_is_refused_for_quota` | It contradicts the decision. Its successor is stricter: the bytes stay, stop further writes, and go on their writer's word |
| `test_an_early_try_that_wrote_nothing_takes_no_room` | Its successor has the same capacity, one more write, and goes on to a listed file |
| `test_it_is_kept_for_a_day_after_a_refusal…` | Stricter: no deletion may be on record at all |
| `test_it_stays_though_a_dead_try…` | As strict. It forces the check that it used to wait for, and then registers the bytes. The verifier's own way to that failure is left to the random model |
| `test_daily_work`, `test_unregistered`, `test_s3_main_job`, `test_quick_uploads` | They wait for the source to go, and then demand what they did. The time limit of an upload is unchanged |
| `test_s3` | It now demands that parts show at the final path, and adds that no object does. As strict |
| `test_payers`, `test_long_names` | As strict. The twin's test now demands an open upload, where a refusal would have done |
| `test_loose_paths` | The same demands, on the writer's word. Its name spoke of a refused registration, and is corrected |
| Markers for unserved stores in `support/api.py` | Sound. They go only to stores that no test serves, and a real XRootD tests the refusal |
| The quota's test, eased to one name | **It hid a bug:** each cell counts its own. That is [open again](../bugs/unregistered-bytes-stay-unpaid.md), with an expected failure. Each store counted its own too, which is fixed |
| The 13 jobs, eased to allow the codes 16 and 79 | No bug was found behind it. Both need the words of a file or rule that is there already, one job must succeed, and one right copy must be left |
