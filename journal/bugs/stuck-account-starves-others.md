# An account with 50 slow calls left others one call at a time

**Found by** an independent test of lines and registrars, by a model.

**How it showed.** By reading. A second account's further calls on that route waited for the first account's, and were refused after 3 s.

**Cause.** Only an account with no call inside could pass a full line.

**Fix.** An account may pass until it has an equal share of the width.

**Cost.** A line can hold three times its width, not twice.

**Test.** `tests/unit/test_lines.py`, `test_a_party_whose_calls_are_stuck_leaves_each_other_party_a_share`. Seen to fail without the fix.
