# A copy stays at a store that only trickles

**Status: fixed.**

**Found by** a test of the admitted bug KH8, by a model.

**How it showed.** A store fell to 50 kB/s while its pings answered at once. A copy to it went on, though the rule allowed another store and `transfer.relocate_after` had passed. So did a copy from it,
though another source had opened since. At that rate 5 GB take 28 hours. It does end, and one that [stops altogether](KH8-stalled-destination-not-left.md) is left.

**Cause.** Any progress counts as health. A copy changes its source only for one that was open when it began, and is known to be much quicker. Nothing leaves a destination for slowness.

**Fix.** A least rate condemns a link that is shared or was always slow, and trying other sources blindly restarts every long copy ([scheduling.md](../scheduling.md#what-crawling-means)).
So the measure is the operator's own patience: a copy that is not half done after `transfer.relocate_after`. It changes its source once, for any disk that is open by then.
Otherwise the mover reads the source. If that ends while the copy is still not half done, the rule leaves the destination.

**Cost.** A copy may still take twice that patience, which is a day by default.

**Test.** `tests/transfers/test_sick_parts.py`, `test_a_rule_leaves_a_store_that_answers_and_trickles`, which was an expected failure.
