# Replacing a store's address lifted `--no-delete` and `--no-write`

**Found by:** an independent test of the connectors, by a model

**How it showed:** After `delete_protocols` and `add_protocol`, protected copies were deleted.

**Cause:** Having no address was kept in the operator's own switches.

**Fix:** Those are kept aside while the store has no address, can be set meanwhile, and count again when it gets one.

**Cost:** None.

**Test:** `tests/api/test_operators_changes.py`, `test_a_new_address_does_not_switch_on_what_an_operator_has_switched_off`. It
failed without the fix. The reproducing script now exits with 0.
