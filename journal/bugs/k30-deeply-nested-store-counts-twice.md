# A store deep within another counted as a second place

**Fixed, up to a limit.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it showed.** Beyond the first 500 folders it was never found, so a rule for two copies could have both on one storage.

**Cause.** Each search began at the top, and stopped when its budget was spent.

**Fix.** It goes on each minute from where it stopped, until it has seen the whole tree once for the present markers.
It has no limit of depth: from 16 levels on, only a folder that lists the same as one above it is taken for a loop. A folder that fails is asked again each minute, unless the store denies it.

**Cost.** A site's own tree is listed once after each new store and each start of the verifier, at 500 folders a minute. Each round of it also asks twice for every store's marker.

**The time before the search's end.** A new store now records the earlier stores that it may lie within or hold, and counts as one place with each until both walks have ended.
[The design](../exclusive-stores.md#new-stores) has the options and the cost. Stores that name different sites, and one that only changes its URL, count as separate until the search finds otherwise.

**The limit.** A site can make a URL lead into another store at any time, with no word to Kestrel. Both stores then answer as before, but for the listing of one folder. The expected failure shows that.

**Test.** `tests/audit/test_overlap.py`: `test_two_stores_are_not_two_places_before_the_search_has_ended`, `test_a_search_that_was_hindered_tells_nothing_apart` and `test_the_search_passes_over_nothing`. `test_a_store_that_comes_to_lie_deep_within_another_is_one_place_at_once` is expected to fail.
