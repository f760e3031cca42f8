# In a retirement, the heir's stuck rule takes the leaver's quota, and the leaver's rules are left behind

**Found by** an independent test of rules, by a model.

**How it showed.** An account with 1,500 rules was retired to an heir who had a rule that was stuck for quota. That rule took the new room, and 299 of the leaver's were refused.

**Cause.** The heir's limits grew first, and nothing was reserved for the rules that were to follow.

**Fix.** In the transaction in which a cell takes the new limits, a trigger reserves for the heir what the leaver uses there (migration 1485). Each rule that is given draws on that, in all cells if its own has too little. The rest goes when the handover ends, or the leaver is active again.

**Cost.** After an interrupted handover the heir's usage includes that reservation, until the command is repeated. A rule that does not fit is tried twice.

**Not chosen.** Not retrying the heir's stuck rules meanwhile would leave the room to files that join its datasets. Giving the rules without a check would put the heir over its limit.

**Test.** `tests/cells/test_inherited_quota.py`.
