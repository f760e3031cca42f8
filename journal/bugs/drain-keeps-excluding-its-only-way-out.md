# A drain never used the store that it had once left out

**Found by** an independent test of [a fix](tape-rule-ok-on-disk-heir.md), by a model. It was never released.

**How it showed.** A was drained to a disk and a tape, and then the disk was drained too. A's last copies stayed.

**Cause.** The drain's rules leave out the worse stores by name, and their review accepted any such words. In 0.4 the same held for caches. This review had now bred two bugs, by guessing at forms of words.

**Fix.** It no longer looks at the form. A rule ends once a new one would get other words.

**Cost.** A change among the destination's stores makes the drain state its rules anew.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_last_copy_changes_its_medium_once_nothing_else_is_left`. It failed without the fix.
