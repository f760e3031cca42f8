# A narrowed subscription still gives a waiting match its rule

**Found by** a model that read the manual's limits and the journal against the promises.

**How it showed.** A match that waited, as for quota, still got its rule after the filter was narrowed by metadata to leave it out.

**Cause.** [A match was final](../decide-once.md), since judging its metadata again had lost rules.

**Fix.** A waiting match keeps the collection's whole metadata from each time that it matched (migration 1487). A new filter drops it if it takes none of those states, nor the present one. The notes that had lost rules kept only some keys and values, and took what was missing for a mismatch. Here a record that is not whole is NULL, and the match then stands.

**Cost.** One more statement for each batch of matches, and up to 2 kB in a match's row for each state. A match still stands if its metadata is longer, had over 20 states, or matched under 0.4. The spare rules and waits after an upgrade from 0.2, which that page describes, have no exact answer.

**Test.** `tests/catalogue/test_nothing_missed.py`: `test_a_new_filter_drops_a_waiting_match_only_if_it_would_never_have_taken_it`, and the next.
