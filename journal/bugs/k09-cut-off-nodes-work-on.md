# Two old nodes that are cut off from a take-over go on acknowledging writes (K9)

**Open. No fix exists while nothing passes between the two sides.**

**Found by** a review of the documented limits, and reproduced by an independent test of old and empty disks, both by models.

**How it showed.** The old side acknowledged 20 rules, denied 5 of the new side's, and gave its 20 up when it rejoined.

**Why no design avoids it.**

1. If C dies, A and B must serve with no word from C, for as long as it takes. That is the one ordinary fault.
2. If C is cut off and told to take over, A, B and the API beside them receive exactly what they do in 1. So they serve.
3. C cannot refuse instead: it receives the same whether A and B have burnt, or are cut off.

Only the operator can tell these apart, which is step 1 of a take-over.

**Weighed, and not built.** A lease at the stores or in the backup folder is a fourth voter. If A and B need it, its outage and one node's stop the service. If they do not, the loss stays whenever it is on C's side.
Closing the API when a store shows another cluster's claim would only shorten the time, and would let a trial that was resumed by mistake stop the real cluster.

**What was narrowed.** Old nodes now hear of a take-over from [an heir that does not serve yet](take-over-does-not-look-again.md), and a machine that has met the new side [never goes back](restarted-api-forgets-take-over.md).

**Test.** `test_two_nodes_that_cannot_hear_of_a_take_over_acknowledge_nothing` in `tests/known/test_catalogue_nodes.py`, as an expected failure.
