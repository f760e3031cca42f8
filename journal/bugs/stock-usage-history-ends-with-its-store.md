# Rucio's usage history was refused for a removed store

**Found by** an independent test of the clients, by a model.

**How it showed.** `list_rse_usage_history` got `RSENotFound`, while `kestrel usage stores` answered.

**Cause.** The route asked for a live store, only for its id.

**Fix.** It takes the id of the last store that had the name.

**Cost.** None.

**Test.** `tests/cli/test_slips.py`: `test_rucios_usage_has_held_bytes_and_outlasts_a_store`.
