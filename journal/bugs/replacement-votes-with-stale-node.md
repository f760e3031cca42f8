# A replacement machine that started first let a stale node lead

**Found by** an independent test of failover, by a model.

**How it showed.** The replacement and a node that had stopped early came up before the sound one. The stale node led, the sound disk was rewound, and
20 of 20 rules were gone.

**Cause.** A new folder looks like a founder's. While no member answered, it started etcd as new, under the lost member's id, and made a majority for
the stale state.

**Fix.** A member with no log starts only on [the word of both others](../waiting-nodes.md). That also holds for one that was added and never ran,
since one member's list may be stale. A disk that has never run with this folder does not vote either.

**Cost.** Etcd is founded only once all three machines are up, as the catalogue already was. Two replacements no longer serve with the third node
unless that takes over.

**Test.** `test_a_new_machine_votes_as_a_founder_only_on_the_word_of_both_others` in `tests/launcher/test_trusting_disks.py`, for all 25 states of the
others.
