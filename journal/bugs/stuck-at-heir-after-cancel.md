# A rule is stuck at an heir, though its own store is open again

**Found by** random histories with cancels, in 2 of 160. No release had it.

**How it shows.** A rule for B has gone to D, and the drain is cancelled. Then one rule is stated for B and one for D. The first rule must leave D, and is stuck for good. No copy is lost.

**Cause.** After a clash the rule looked only for a store that no separate rule has, and otherwise kept the one it had. That is right for a store of its own, which it may share, but not for an heir.

**How it ended.** Fixed. A rule that must leave an heir shares a store of its own if no other fits.

**Test.** `tests/catalogue/test_back_from_heirs.py`.
