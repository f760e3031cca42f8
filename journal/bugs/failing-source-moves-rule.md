# A source that failed in the middle of a file had its rule moved from store to store

**Found by:** a reading of the code, by a model

**How it showed:** In the test, with an injected fault. A sound destination was blamed for every second try. That makes a rule leave, and later come back.

**Cause:** The fix of [KH8-stalled-destination-not-left](KH8-stalled-destination-not-left.md) cleared a source that sent the file's first bytes.

**Fix** (`daemons/mover/source_readings.py`): It must send the whole file, with the right checksum. That is remembered for the task. A reading that takes over 2 s goes on beside the later tries.

**Cost:** The files of stuck copies whose fault is unclear pass through the mover, one of each source at a time. A stalled destination is blamed only after that.
A source that serves the mover and fails all stores still moves its rule.

**Test:** `tests/transfers/test_sick_parts.py`, `test_a_rule_is_not_moved_for_a_source_that_fails_in_the_middle_of_a_file`. It failed without the fix.
