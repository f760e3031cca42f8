# One dead pool nearly stopped copies from its whole store

**Fixed.**

**Found by:** an independent test against imitations of sites, by a model

**How it showed:** With a tenth of 2,000 files hanging, half of the others arrived in 10 s, and then 20 to 160 a minute.

**Cause:** A hanging copy kept its slot for 30 s or more, so all slots filled with them. Their failures then halved the link's window, and counted towards the breakers.

**Fix:** A copy that has moved no byte for 7 s is put off if others wait for its slot, and a later one on its link has come through or those that wait have failed less often. Each try has twice as long, since the pool may only be busy.
That first [gave up copies in a store's queue](queued-copies-taken-for-hanging.md).
A failure at a store with pools is held against the file alone, if the store then serves the last file that came from it and not this one.

With 2,000 files and default settings, all 1,803 sound ones then arrived in 25 s, against 1,477 in 90 s. That was one run of each, side by side on a busy machine.

**Cost:** Sound files still share the slots with hanging ones for 7 s each. A copy that is put off leaves a path to be cleaned. A failure costs up to two more requests.

**Test:** `tests/transfers/test_troubled_sites.py`, `test_copies_that_hang_for_a_dead_pool_give_way_to_the_others` and `test_a_dead_pools_failures_are_not_held_against_its_store_or_link`.
