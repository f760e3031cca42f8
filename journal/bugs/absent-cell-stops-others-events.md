# A cell that goes away amid a change to a spread dataset stops the event feed of the healthy cells

**Fixed.**

**Found by:** an independent test of several cells, by a model.

**How it showed:** Cell 1 died amid a commit. After 45 s the feed had given none of the new events of cells 0 and 2.

**Cause:** The feed and the webhooks stop at the oldest open transaction, and a prepared branch stays open until its leader is back.

**Fix:** The steward notes a branch that it has seen twice (migration 1442), and the feed then passes it. If it commits, the steward gives its events [the place at which the feed then stops](stranded-event-comes-after-its-undoing.md). Merely skipping it would lose them behind the readers' cursors. The note is made in two steps, since the branch may commit meanwhile, and its events would then come twice.

**Cost:** Such events come late. Each steward asks one more question a second.

**Test:** `tests/cells/test_stranded_branches.py`, `test_the_feed_passes_it_and_gives_its_events_once_if_it_commits`. It failed without the fix.
