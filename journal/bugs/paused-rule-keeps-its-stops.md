# A paused rule keeps the copies at its stops, and pays no quota for them

**Fixed.**

**Found by:** a model

**How it showed:** Files that had reached a stop stayed locked there for as long as their rule was paused, at no cost in quota.

**Cause:** A stop's lock was dropped by looking at the file alone, which does not know of pauses.

**Fix:** The mover's reviews of a paused rule or activity give up its stops. A stop stays only while the file could not be brought there again.

**Cost:** After the pause, those files cross their first link again.

**Test:** `tests/transfers/test_full_stops.py`, `test_a_paused_rule_lets_its_stops_go_and_is_met_when_it_is_resumed`. It failed without the fix.

**Also weighed:** A charge would refuse detours to accounts that have no quota at the stop.
