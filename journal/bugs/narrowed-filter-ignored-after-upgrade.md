# A filter that is narrowed by metadata does not stop all matches that waited under 0.2

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** After the upgrade the filter gained `stream=muon`. A waiting dataset that never had that value got the rule.

**Cause.** A match with no record of its values was judged without any metadata key. And once it had matched again, it passed for fully recorded, and could be dropped wrongly.

**Fix.** In part. A migration marks the keys that the filter then has as unknown, and the mark stays beside later records. Other keys are judged as for any match.
A second migration lifts the mark from a waiting match if the collection's history is whole and shows at most one change of metadata: it then had today's values or none.

It is open for the others, and no whole fix can exist. Version 0.2 did not store the values for which it took a match, and the history is trimmed after `history.keep`
and cuts each change at 1,000 characters. So a dataset that went from `muon` to `test` can leave the same catalogue as one that went from `cosmic` to `test`.
The first must get its rule, and a spare rule is better than a missing one.

**Cost.** The migrations write each waiting match once or twice, and look up the history of each one whose filter has a metadata key.

**How it ended.** It is no bug any more. Subscriptions [decide once](../decide-once.md), so no filter drops a waiting match for its metadata, whichever release took it.

**Test.** `test_a_new_filter_drops_a_waiting_match_only_if_it_would_never_have_taken_it` in `tests/catalogue/test_nothing_missed.py`.
