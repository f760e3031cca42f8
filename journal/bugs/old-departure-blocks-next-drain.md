# An empty rule's departure from one store blocked the drain of the next

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** An empty rule left A, which was drained but not removed. It later shared B with an upload's rule, and the drain of B was blocked with an untrue reason.

**Cause.** A fix of [empty-dataset-blocks-drain](empty-dataset-blocks-drain.md). The rule then had two departures on record, and only a sole one counts.

**Fix.** That fix is undone. Narrowing it was not tried.

**Cost.** Its bug is open again.

**Test.** The reproducing script passes. It has no test in the project: the one that we wrote passed with the bug, and was dropped.
