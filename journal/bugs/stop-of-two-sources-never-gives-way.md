# A stop's copy that two rules with different sources had given up never went

**Fixed.**

**Found by:** an independent test of the last fixes to stops, by a model

**How it showed:** Two paused rules, with the sources `X|HUB` and `Y|HUB`, shared a copy at HUB. It stayed for good, though X and Y had the file, and a third rule waited for the room.

**Cause:** The fix that keeps a rule's last source asked for one witness within the sources of all such rules.

**Fix:** Each rule needs a witness within its own sources, and the deletion rests on them all.

**Cost:** One more check for each set of sources that has no witness yet.

**Test:** `test_it_goes_on_a_witness_for_each_rule_if_their_sources_differ`. Its sound case failed without the fix.
