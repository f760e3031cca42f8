# A narrowed subscription still gives a waiting match its rule

**Found by** a model that read the manual's limits and the journal against the promises.

**How it showed.** A match that waited, as for quota, still got its rule after the filter was narrowed by metadata to leave it out.

**Cause.** [A match was final](../decide-once.md), since judging its metadata again had lost rules.

**Fix.** While a match waits, the collection's whole metadata from each time that it matched is kept in `matched_states` (migration 1660), once for all subscriptions. A new filter drops the match if it takes none of those states, nor the present one. The notes that had lost rules kept only some keys and values, and took what was missing for a mismatch. Here a match whose record is not whole stands.

**Tried first.** The states were in each match's row (migration 1487). That needed limits of 2,000 characters and 20 states, beyond which the bug remained.

**Cost.** Two more statements for each batch of matches. Each change of metadata under a waiting match keeps a copy, until up to ten minutes after it is served. A match still stands if it was made under 0.4, which kept nothing, or if its metadata changed in the instant between judging and keeping it. The spare rules and waits after an upgrade from 0.2, which that page describes, have no exact answer.

**Test.** `tests/catalogue/test_nothing_missed.py`: `test_a_new_filter_drops_a_waiting_match_only_if_it_would_never_have_taken_it`, and the next three.
