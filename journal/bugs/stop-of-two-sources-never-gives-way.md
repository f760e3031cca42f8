# A stop's copy that two rules with different sources have given up does not go

**Open.**

**Found by:** an independent test of the last fixes to stops, by a model

**How it shows:** Two paused rules, with the sources `X|HUB` and `Y|HUB`, share a copy at HUB. It stays, though X and Y have the file, and a third rule waits for the room.

**Cause:** [A fix](stop-gives-up-rules-only-source.md) asks for one witness within the sources of all such rules. It stays, since the bug that it cured left a rule with no source.

**Tried:** A witness for each rule. The tester's script passed, but it [bred a bug](two-slow-witnesses-never-agree.md), and was undone.

**Test:** `test_it_goes_on_a_witness_for_each_rule_if_their_sources_differ`, whose sound case is expected to fail.
