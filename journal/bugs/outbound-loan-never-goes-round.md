# A source's only outbound slot stayed with one mover

**Found by:** an independent test of storage and transfers, by a model

**How it showed:** The other mover's stores got nothing until a long rule was done.

**Cause:** The mover that freed the slot was granted it again in the same transaction.

**Fix:** A loan records since when it has been met, or unmet. Each older wish is left a free slot, and a mover keeps a slot for 2 s, so
that it can start a copy.

**Cost:** A column. The slot stands empty for up to a second at each change of hands.

**Test:** `tests/unit/test_waiting_work.py`, `test_a_single_outbound_slot_goes_round_all_movers`. It failed with the earlier rule put
in its place, and the reproducing script no longer shows the bug.
