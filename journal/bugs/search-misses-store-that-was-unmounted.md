# The search for nested stores never came back to a folder that was unmounted when it passed

**Found by** an independent test of the fixes to transfers, by a model.

**How it showed.** A store lay behind 700 folders of another, and was unmounted for 45 s. A rule for two copies on those two was accepted.

**Cause.** [The whole tree](k30-deeply-nested-store-counts-twice.md) was walked only once.

**Fix.** It is walked again a day after each walk's end. And if a store did not show its own marker during a walk, that is repeated as soon as it does, unless the two name different sites.

**Cost.** A site's own tree is listed daily.

**Test.** `tests/audit/test_overlap.py`, `test_the_search_comes_back_to_a_folder_that_was_empty` and `test_the_search_passes_over_nothing`.
