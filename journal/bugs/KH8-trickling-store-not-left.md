# A copy stays at a store that only trickles

**Status: open.**

**Found by** a test of the admitted bug KH8, by a model.

**How it showed.** A store fell to 50 kB/s while its pings answered at once. A copy to it went on, though the rule allowed another store and `transfer.relocate_after` had passed. So did a copy from it,
though another source had opened since. At that rate 5 GB take 28 hours. It does end, and one that [stops altogether](KH8-stalled-destination-not-left.md) is left.

**Cause.** Any progress counts as health. A copy changes its source only for one that was open when it began, and is known to be much quicker. Nothing leaves a destination for slowness.

**Not fixed.** A least rate condemns a link that is shared or was always slow, and trying other sources blindly restarts every long copy ([scheduling.md](../scheduling.md#what-crawling-means)). Nothing new was tried.

**Test.** `tests/transfers/test_sick_parts.py`, `test_a_rule_leaves_a_store_that_answers_and_trickles`, is expected to fail.
