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

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_filter_that_is_narrowed_by_metadata_drops_a_match_of_the_last_release`, whose last case is expected to fail, and `test_what_the_last_release_did_not_record_stays_unknown_when_it_matches_again`. Both were seen to fail without the fix. The two tests after the first guard against dropping too much.
