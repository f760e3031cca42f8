# A rule that was met during a drain's sweep was never announced, if the drain was cancelled

**Fixed.**

**Found by:** an independent check of a record against every promise, by a model

**How it showed:** The rule was OK when asked, but had no `rule.ok` and no `rule.complete` after 120 s. It takes no fault, and version 0.4 does the same.

**Cause:** While the store drained the rule seemed pending, so the announcer passed it by. [The sweep then stirs](rule-stated-in-a-drain-is-never-announced.md) the rules that the change concerns, but it judged that by the store as it was by then.

**Fix:** It stirs every rule of the page.

**Cost:** After a change to a store, the announcer looks once at each rule that the sweep reads, and not only at those that must move. Other rules' events wait their turn. That was not measured.

**Test:** `test_a_rule_that_is_stated_while_a_drains_sweep_is_under_way_is_announced` in `tests/cells/test_placing_parts.py`. Its new case failed without the fix. The find's script passes.
