# A dataset's owner could bill any amount to whoever had it in a monotonic container

**Found by** an independent test of the fixes to rules, by a model.

**How it showed.** She uploaded, asked for an erasure that had to wait, undid it, and went on. With limits of 10 kB she stored 36 kB and paid nothing, and his own upload was refused.

**Cause.** The first fix of [a stranger's container](strangers-container-keeps-data-at-owners-cost.md) billed it for all of the dataset's files, also those that came after he had attached it.

**Fix.** That fix was undone, so the older and milder bug is open again.

**Cost.** None.

**Test.** The find's script, which passes since. The code that had the bug is gone, so no test was added.
