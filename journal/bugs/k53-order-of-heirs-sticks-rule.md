# The order in which rules take heirs leaves one stuck

**Known issue (stuck or slow).** A drained rule can be stuck behind one that could go elsewhere, if that one keeps its files together or was moved by no drain. Move that one, or name more [heirs](../../docs/stores.md#heirs).

**Open.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** In drains with few heirs, a rule can be stuck although another order of choosing would have met all. Drain to more stores.

**Cause.** [Rules choose one after another](../heirs.md), and none gave its choice up for a later one.

It needs no heirs: a rule that places each file alone can spread over both stores that are left, and a later one that keeps its files together then has neither.
[A binding medium](drain-changes-medium-among-own-stores.md) brought that out in three cases of `test_rules_of_two_erasures_that_leave_two_drained_stores_keep_apart`. Weights in the test hid it for a while.

**Fixed in part.** Before the evaluator leaves a drained rule without a store, `decisions/placing/making_way.py` looks for the shortest chain of rules that can each move on, and that ends at a free store.
Each step keeps its medium, and needs room and quota. If the bytes have arrived, the store is barred until the next copy is made, and the stuck rule's retry then takes it.

**Cost.** A file can be copied twice. An evaluation that meets such a rule during a move reads it too.

**Left.** Only an unlocked rule that places each file alone, and that a drain has moved, makes way. One that keeps files together chooses at its home, outside the files' holds.
A note of a clash could send it on, but nothing would bar its old store meanwhile. That was not built.

**Test.** `tests/catalogue/test_making_way.py`, whose case of two rules that keep datasets together is expected to fail, and the test above.
