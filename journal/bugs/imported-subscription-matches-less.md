# An imported subscription matched less than in Rucio

**Found by** an independent test of the clients, by a model.

**How it showed.** With `stream_name: .*`, a dataset without that key got its rule in Rucio and none in Kestrel.

**Cause.** Rucio matches an unset column as the text `None`, or `False` for its flags. Kestrel's filter matches an unset key only if it spells `None`.

**Fix.** The import adds `None$` to each list that Rucio would match against the unset column. A repeat mends subscriptions that were imported before.

**Cost.** None.

**Test.** `tests/audit/test_import_whole.py`: `test_a_filter_matches_an_unset_column_as_it_did_in_rucio`.

**Tried or weighed.** Changing Kestrel's filter would widen the subscriptions that were written for it.
