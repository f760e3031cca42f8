# A store deep within another counted as a second place

**Known issue (wrong answer).** A store that lies deep within another, where its URL does not say so, counts as a second place until [the search](../../docs/storage.md) gets there, at 500 folders a minute.

**Partly fixed.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it showed.** Beyond the first 500 folders it was never found, so a rule for two copies could have both on one storage.

**Cause.** Each search began at the top, and stopped when its budget was spent.

**Fix.** It goes on each minute from where it stopped, until it has seen the whole tree once for the present markers.
It has no limit of depth: from 16 levels on, only a folder that lists the same as one above it is taken for a loop. A folder that fails is asked again each minute, unless the store denies it.

**Cost.** A site's own tree is listed once after each new store and each start of the verifier, at 500 folders a minute. Each round of it also asks twice for every store's marker.

**Open.** Until the search gets there, the two stores count as two places. `test_two_stores_are_not_two_places_before_the_search_has_ended` is expected to fail.

**Weighed, and not built.** Counting them as one meanwhile. A tree of a million folders takes 33 hours, and nearly all such stores are distinct. A rule for two copies would have one for that long, where it now has two that at worst share a storage.
To make the copy and only withhold `OK` would need a new state of rules.

**Test.** `tests/audit/test_overlap.py`, `test_the_search_goes_on_where_its_budget_ended_until_it_has_seen_all` and `test_the_search_passes_over_nothing`.
