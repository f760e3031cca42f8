# A replica that a power cut had turned into zeros passed its check after the settling

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** It stayed listed, with its rule OK.

**Cause.** That check took the store's cached checksum, and so did the checks after a known outage.

**Fix.** It reads a file of up to `verify.read_directly`. Once a store has been down, or one young replica is found damaged, all that had not settled are read. Large zeros after a cut that leaves no other trace are still found only by a reader, the scrubber or a deletion's reading.

**Cost.** The bytes of each small replica, in the same one request. After an outage, a reading of each young replica.

**Test.** `tests/transfers/test_failed_syncs.py`, `test_zeros_that_a_power_cut_has_left_are_found`.
