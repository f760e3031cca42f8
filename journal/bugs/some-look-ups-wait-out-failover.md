# Look-ups with `all_states`, and look-ups of 30 files outside cell 0, wait for the whole failover while the standby answers others

**Known issue (broken promise).** Look-ups with `all_states`, and look-ups of 30 files outside cell 0, wait for the whole failover while the standby answers others.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** cell 1's primary is frozen for 9 s. `POST /replicas/list` for one file takes 0.2 s or less. With `all_states: true` it takes until the primary is back, 4.3 to 8.3 s. So does one for 30 files, once the silence has lasted 2 s.
Cause (inferred): with `all_states`, `list_replicas` (`api/routes/copies/lookups.py`) makes further reads of the primary (`stores_to_claim`, `with_wanted`).
`Call._must_wait_for` (`api/call.py`) lets only a `light` call try a silent cell's standby, and one that is over `FEW_VALUES` is not light. In cell 0 the same 30 files are answered.

**Cause.** with `all_states`, `list_replicas` (`api/routes/copies/lookups.py`) makes further reads of the primary (`stores_to_claim`, `with_wanted`).
`Call._must_wait_for` (`api/call.py`) lets only a `light` call try a silent cell's standby, and one that is over `FEW_VALUES` is not light. In cell 0 the same 30 files are answered.

**Test.** `tests/known/failovers/some-look-ups-wait-out-failover.py`, which `make known` runs.
