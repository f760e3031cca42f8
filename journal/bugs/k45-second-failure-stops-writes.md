# A second failure soon after a first stops writes until a machine returns (K45)

**Known issue (stuck or slow).** If the primary dies while no standby is named, or a new one dies before the old one is rewound, [writes wait](../../docs/failover.md#when-it-waits-for-you) until it returns.

**Open.**

**Found by** a review of the documented limits, by a model.

**How it shows.** The primary dies while no standby is named, or a new primary dies before the old one is rewound. Two nodes are up, and calls get 503.

**Cause.** Only a named standby is known to have every write, and a commit needs a second node on the same timeline.

**Weighed.** Promoting whichever standby is ahead, as `ha/succession.py` does on the old primary's own word. Without that word, the primary may only be cut off, and the standby that confirmed its last commits may have come back with an older disk. Not built: it trades a wait for a possible loss.

**Test.** `test_two_standbys_serve_if_the_primary_died_while_neither_was_named` in `tests/known/test_catalogue_nodes.py` is expected to fail.
