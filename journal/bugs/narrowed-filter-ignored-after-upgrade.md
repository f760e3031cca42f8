# A filter that is narrowed by metadata does not stop all matches that waited under 0.2

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** After the upgrade the filter gained `stream=muon`. A waiting dataset that never had that value got the rule.

**Cause.** A match with no record of its values was judged without any metadata key. And once it had matched again, it passed for fully recorded, and could be dropped wrongly.

**Fix.** In part. A migration marks the keys that the filter then has as unknown, and the mark stays beside later records. Other keys are judged as for any match.
It is open for the marked keys: 0.2 did not store the values for which it took a match, and a spare rule is better than a missing one.

**Cost.** The migration writes each waiting match once.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_filter_that_is_narrowed_by_metadata_drops_a_match_of_the_last_release`, whose last case is expected to fail, and `test_what_the_last_release_did_not_record_stays_unknown_when_it_matches_again`. Both were seen to fail without the fix.
