# The upgrade back to 0.6 did not return

**Found by** a model, in a live upgrade from 0.6 and back, with two cells and two API processes.

**How it showed.** 0.6's `kestrel upgrade` said "Restarting finder-1 ...", and waited until it was killed.

**Cause.** It restarts whatever the roster has, and its supervisor starts no finder.

**Fix.** A supervisor ends its finders before it hands over. Its successor starts its own, and the API's processes find files by themselves meanwhile.

**Cost.** Not measured.

**Test.** `tests/launcher/test_supervisor.py`: `test_a_successor_gets_no_finder_since_0_6_would_wait_for_it`.
