# The refusal of a read of every cell waited for its work in the others

**Found by** the test suite, run on three cells.

**How it showed.** Of 55 listings of subscriptions behind a lock, none was refused within 10 s.

**Cause.** A call joined the line for several cells only after it had begun in cell 0, and a failure waits for all of a call's parts.

**Fix.** `Call.everywhere` stands in line before it begins. Other calls that fan out can still be refused late.

**Cost.** None.

**Test.** `tests/api/test_heavy_calls.py`, `test_calls_behind_a_crowd_of_their_own_kind_are_refused_rather_than_left_waiting`, with `--cells 3`. Seen to fail without the fix.
