# Two old nodes that are cut off from a take-over go on acknowledging writes (K9)

**Known issue (loss).** If the two nodes that a [take-over](../../docs/lost-site.md) gave up for lost are only cut off, an API machine that is cut off with them goes on acknowledging writes. Those are given up when they rejoin, and stay only on the disks that are set aside.

**Open. No fix exists while nothing passes between the two sides.**

**Found by** a review of the documented limits, and reproduced by an independent test of old and empty disks, both by models.

**How it showed.** The old side acknowledged 20 rules, denied 5 of the new side's, and gave its 20 up when it rejoined.

**Why no design avoids it.** Call the survivor's site Y, and everything else X. Each store, backup folder, API machine and any further voter is in one of them. Two things are [promised](../../docs/lost-site.md):

1. If Y burns, X has two nodes, and must acknowledge writes with no operator, for as long as it takes.
2. If X burns, Y must acknowledge writes once it is told to take over.

Now cut X from Y, and tell Y to take over. X starts from the same state and receives the same as in 1, so it acknowledges writes. Y does as in 2, and so does too.
Nothing in this depends on what the two sides store or ask each other. A lease that runs out does not help, since X must outlast it in 1, and Y in 2.

Nor can both sides' writes be kept when they meet. Each may have acknowledged the same new name with other bytes, and only one can have it.

So a fix must give up 1, and need an operator for the loss of one site, or give up 2, and have no take-over. Otherwise only the operator can tell a cut from a fire, which is step 1 of a take-over.

**Weighed, and not built.** The proof leaves out a cut that is not whole, where both sides still reach a store.
Closing the API when a store shows another cluster's claim would only shorten the time, and would let a trial that was resumed by mistake stop the real cluster.

**What was narrowed.** Old nodes now hear of a take-over from [an heir that does not serve yet](take-over-does-not-look-again.md), and a machine that has met the new side [never goes back](restarted-api-forgets-take-over.md).

**Test.** `test_two_nodes_that_cannot_hear_of_a_take_over_acknowledge_nothing` in `tests/known/test_catalogue_nodes.py`, as an expected failure.
