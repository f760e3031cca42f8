# An imported store could be left fully open

**Found by:** an independent test of the clients, by a model

**How it showed:** After one lost answer the import exited with 0, with writing and deleting on.

**Cause:** The switches were set in a later call than the address, and never looked at again.

**Fix:** The switches are set first, and count once there is an address. Each run also reports a switch that is on in Kestrel and off in Rucio.

**Cost:** None.

**Test:** `tests/audit/test_import_again.py`, `test_a_store_has_its_switches_as_soon_as_it_has_an_address`. It failed without the
fix. The reproducing script now exits with 0.
