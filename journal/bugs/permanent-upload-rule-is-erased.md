# An upload's rule that was restated as permanent was ended, and its data erased

**Found by:** an independent test of plain use, by a model.

**How it showed:** `kestrel rule update RULE "one permanent copy at GENEVA_DISK"` was answered "The rule never ends". An older "delete after" then ended it, and every copy went.

**Cause:** A rule stopped being an upload's only if its clauses changed. The same words, or a new lifetime, left the mark.

**Fix:** A change that gives a sentence, stores, copies or a lifetime makes the rule its owner's, whether or not anything differs. Migration 1340 does so for rules whose history shows such a change, unless their dataset is spread over cells.

**Cost:** A "delete after" now waits for an upload's rule that was extended.

**Test:** `cells/test_uploads_rule.py`, `test_an_uploads_rule_that_is_said_again_is_its_owners`. It failed without the fix.

**Not chosen:** Clearing the mark in `set_terms`. That does not run when the words are the same, and does run for a new priority.
