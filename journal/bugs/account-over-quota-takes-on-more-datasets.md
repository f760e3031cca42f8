# An account far over its limit went on putting datasets into its monotonic container

**Found by** an independent test of the fixes to rules, by a model.

**How it showed.** Two accounts of 10 kB kept 45 kB.

**Cause.** The first fix of [a stranger's container](strangers-container-keeps-data-at-owners-cost.md) made containers payers, without the check that guards the attaching of others' files.

**Fix.** That fix was undone, so the older and milder bug is open again.

**Cost.** None.

**Test.** The find's script, which passes since. The code that had the bug is gone, so no test was added.
