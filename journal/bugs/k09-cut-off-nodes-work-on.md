# Two old nodes that are cut off from a take-over go on acknowledging writes (K9)

**A limit. No fix exists while nothing passes between the two sides.** An API that is cut off with the two old nodes goes on acknowledging writes. Those are given up when they rejoin, and stay only on the disks that are set aside.

**Found by** a review of the documented limits, and reproduced by an independent test of old and empty disks, both by models.

**How it showed.** The old side acknowledged 20 rules, denied 5 of the new side's, and gave its 20 up when it rejoined.

**Why no design avoids it.** Call the survivor's site Y, and everything else X. Each store, backup folder, API machine and any further voter is in one of them. Two things are [promised](../../docs/lost-site.md):

1. If Y burns, X has two nodes, and must acknowledge writes with no operator, for as long as it takes.
2. If X burns, Y must acknowledge writes once it is told to take over.

Now cut X from Y, and tell Y to take over. X starts from the same state and receives the same as in 1, so it acknowledges writes. Y does as in 2, and so does too.
Nothing in this depends on what the two sides store or ask each other. A lease that runs out does not help, since X must outlast it in 1, and Y in 2.

Nor can both sides' writes be kept when they meet. Each may have acknowledged the same new name with other bytes, and only one can have it.

So a fix must give up 1, and need an operator for the loss of one site, or give up 2, and have no take-over. Otherwise only the operator can tell a cut from a fire, which is step 1 of a take-over.

**Tried, to refute that.**

| Way | Where it fails |
|---|---|
| Two nodes need a majority of the stores, and so does a take-over | The stores are then voters. The side that has half of them or more can burn, and the other stands still. A grid may have one store |
| Two nodes ask the stores only while the third is silent, and go on if none answers | That is the narrowing below. A whole cut is the case in which none answers |
| The take-over first makes the stores refuse the old side's tokens | It reaches only the stores on its own side. And a rule or a name is acknowledged without any store |
| The survivor acknowledges nothing until a second disk has it | It does so now. But a replacement can be set up on its side |
| Keep the old side's writes, and merge them | Two that took one name cannot both stand. The disks that are set aside keep them for a person to judge |
| Have no take-over | A restore into a new cluster splits in the same way |

**What was narrowed.** Old nodes now hear of a take-over from [an heir that does not serve yet](take-over-does-not-look-again.md), and a machine that has met the new side [never goes back](restarted-api-forgets-take-over.md).
Where both sides reach a store, the old side's API [hears of it there](../take-over.md#word-through-the-stores), and stops.

**Test.** `test_two_nodes_that_cannot_hear_of_a_take_over_acknowledge_nothing` in `tests/known/test_catalogue_nodes.py`, as an expected failure. The narrowing is tested in `tests/catalogue/test_era_signs.py`, and by `test_an_api_that_is_cut_off_with_the_old_nodes_hears_of_the_take_over_from_a_store`.
