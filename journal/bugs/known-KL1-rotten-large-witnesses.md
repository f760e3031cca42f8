# Two large witnesses that had rotted let the only good copy go

**Found by:** an independent test of deletion, by a model

**How it showed:** Both passed on their cached checksums.

**Cause:** Any two witnesses that passed were enough, unread.

**Fix:** One witness on disk must always have been read. A tape's checksum is still believed: only a recall for each deletion
could prove it.

**Cost:** A copy within a store for each deletion of a large file, also where several others remain.

**Test:** `tests/audit/test_lone_witness.py`, `test_two_that_rotted_behind_their_checksums_are_no_witnesses`. Seen to fail without
the fix. The find's script is clean.
