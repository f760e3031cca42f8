# While a rule is short of quota, the reaper deletes the only copy that its `--source` allows, and the rule is stuck for good

**Open.** No fix has been tried.

**Found by** an independent test of placement, by a model.

**Kind:** broken promise. **Promises:** Q5 ("goes on when there is room"), U10, B2.

**Trigger:** Plain use. A rule for C has `--source A`. A file joins while its account has no quota left. Another rule on the file then moves from A to B. The quota is raised.

**Expected:** The copy at A stays until C has the file, as for any other rule that waits.

**Got:** It is deleted at once ("no rule wants it; checked at B"). With quota again, the rule stays STUCK: "The rule's source expression matches no usable store that has these files." Every store is well.

**Runs:** 3 of 3. **Control:** a rule that is paused in place of being short keeps its source, and becomes OK.

**Cause:** `catalogue/lifecycle/deletion.py:55` takes source expressions only from `waiting_rules`, whose locks are placed. Those of `stuck_rules` are left out. **Same mistake elsewhere:** by the code, a rule that is short of stores.

**A fix to try:** Let stuck rules' sources count too.

**Test.** `tests/known/placement/stuck-rule-loses-its-only-source.py`, which is expected to fail.
