# A store deep within another counted as a second place

**Found by** a model that read the manual's limits and the journal against the promises.

**How it showed.** Beyond the first 500 folders it was never found, so a rule for two copies could have both on one storage.

**Cause.** Each search began at the top, and stopped when its budget was spent.

**Fix.** It goes on each minute from where it stopped, until it has seen the whole tree once for the present markers.

**Cost.** A site's own tree is listed once after each new store and each start of the verifier, at 500 folders a minute. Until the search gets there, the two stores count as two places. It stops at 16 levels, and passes over a folder that gives an error.

**Test.** `tests/audit/test_overlap.py`, `test_the_search_goes_on_where_its_budget_ended_until_it_has_seen_all`.
