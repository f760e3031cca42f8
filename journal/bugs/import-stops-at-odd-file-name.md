# One file name that Kestrel does not take ended every import

**Found by:** an independent test of clients and the operator's tools, by a model.

**How it showed:** The import exited at `mu+mu.root`, before all collections and rules, at each repeat.

**Cause:** The look-up of replicas that are listed already parsed a whole batch of names outside any handler.

**Fix:** Unfit names are reported and left out before their batch is worked on.

**Cost:** None.

**Test:** `audit/test_import_again.py`, `test_a_file_with_an_unfit_name_is_reported_and_stops_nothing`, which failed without the
fix. Rucio is a mock there.
