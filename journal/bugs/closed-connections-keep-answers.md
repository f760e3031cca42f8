# Each connection kept the memory of its largest answer

**Found by:** an independent test of the API, by a model

**How it showed:** A hundred large calls on new connections took over a gigabyte.

**Cause:** An answer was written to TLS whole, and a context variable tied the connection into a cycle.

**Fix:** Answers are written in slices of 64 kB, the variable is cleared when the call is done, and an unread answer takes room.

**Cost:** None measured.

**Test:** `tests/api/test_holding_room.py`, `test_a_closed_connection_does_not_keep_its_largest_answer`. It failed without the
fix.
The reproducing script made its large answer of 10,000 like reports, which are now recorded once. A copy that makes it of changes to a
setting exits with 0.
