# One down disk store stopped all recalls from a tape store

**Found by:** an independent test of storage and transfers, by a model

**How it showed:** Another account's three files waited until the unrelated store was back.

**Cause:** The request slept through the outage with its files pinned, and kept its part of `transfer.recalls`.

**Fix:** After 10 s it is followed again, and each file is released as it arrives. It is not counted while it is closed off.

**Cost:** Files that arrive during the outage are recalled twice.

**Test:** `tests/transfers/test_pins.py`, `test_a_destination_that_is_down_keeps_neither_the_buffer_nor_the_turn_of_others`. It failed
without the fix, and the reproducing script no longer shows the bug.
