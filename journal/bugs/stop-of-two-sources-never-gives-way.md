# A stop's copy that two rules with different sources have given up does not go

**Known issue (stuck or slow).** A copy at a [stop](../../docs/links.md) stays while two paused rules that share it have no other `--source` in common. Other rules can wait for its room. Resume or remove one of them.

**Open.**

**Found by:** an independent test of the last fixes to stops, by a model

**How it shows:** Two paused rules, with the sources `X|HUB` and `Y|HUB`, share a copy at HUB. It stays, though X and Y have the file, and a third rule waits for the room.

**Cause:** [A fix](stop-gives-up-rules-only-source.md) asks for one witness within the sources of all such rules. It stays, since the bug that it cured left a rule with no source.

**Tried:** A witness for each rule. The tester's script passed, but it [bred a bug](two-slow-witnesses-never-agree.md), and was undone.

**Test:** `test_it_goes_on_a_witness_for_each_rule_if_their_sources_differ`, whose sound case is expected to fail.
