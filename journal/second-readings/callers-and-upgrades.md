# Second reading: the tests that held calls, upgrades and counted names changed

A model that wrote none of them read each against the diff.

| Test | Verdict |
|---|---|
| The expected failure of `folder-goes-back-while-count-stands` | It had to go. It let the node count the name and then set its disk's count back, which is [the proven limit](../bugs/kl6-short-step-back.md) and no standing count. But its replacement was weaker: it put no folder back, and only compared two counts. Now the count stands, the write must wait, the folder goes back, the primary dies, the member must stay out, and the write must be there |
| `test_an_outage_is_answered_on_the_same_connection_and_only_the_stock_client_is_held` | Stricter. With `Prefer: wait=0` it has all its old assertions. Without, it demands the same refusal in the end, and that nothing refused was done. Neither form has ever timed the refusal |
| `closed`, and the waiting client, in `tests/cells/test_api_frame.py` | The helper asks not to be held, and expects the same 503. The test has one more case. As strict |
| `test_an_upgrade_spares_a_write_whose_registration_the_last_release_had_refused` | Stricter: the write must also outlast a sweep before the fill. It had two loose paths, and so missed [a batch without a bound](../bugs/upgrade-reads-a-stores-loose-paths-at-once.md) |
| `test_a_match_that_has_waited_for_cell_0_is_served_once_that_is_back` | Only its `xfail` went |
| The stand-ins in `test_confirming.py`, `test_own_options.py` and `test_standbys.py`, and `test_deploy.py` | They follow new arguments, and the last has one more assertion |
| The made-up release in `test_upgrade.py`, which is new | Eased after it failed: it no longer adds a column to `dids`. Its author says that the views over packed files forbid that. So no test showed that a release can widen a table of files without a stop. **Since restored:** it adds that column, and gives it to the functions that read packs |
| The model in `test_marks_model.py`, which is new | Eased because it did not end: its events come in three groups, and 10 answers do where it wanted 1,000. Each of four flaws is still found. A promotion together with a disk that steps back was not explored. **Since restored:** one test takes all events together, and wants 1,000 answers. It found [a bug](../bugs/standby-steps-back-while-it-is-named.md) |
