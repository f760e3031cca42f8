# A key that a filter gained was judged by its present value alone

**Found by** a model, while fixing [the second change of a filter](second-filter-change-drops-waiting-match.md).

**How it showed.** A dataset waited for quota at `stage=valid`. The filter gained `stage=valid`, and the dataset went on to `published` before the match's next try. It never got its rule.

**Cause.** A match records only the keys that the filter had when it was taken, and a change of metadata queued only the new values.

**Fix.** A change also queues the values that it replaces, for each waiting match that has not been tried under its subscription's new filter, and for no other subscription.
A value that had gone before the filter gained the key does not count, as it would not for a new subscription.
It was [still open](gained-key-forgotten-if-old-key-moved.md) if an older key has moved on too.

Not built: recording all metadata with each match copies up to 20 versions of it for each subscription. Recording the values as the filter changes writes every waiting match in one transaction, so a long queue could not be narrowed.

**Cost.** One more statement when a collection's metadata changes. By reading, a gap remains if the filter and the metadata both change during the very transaction that first records the match.

**Test.** In `tests/catalogue/test_nothing_missed.py`, `test_a_waiting_match_remembers_the_value_of_a_key_that_the_filter_gained` and the one after it, which failed without the fix. The next guards other subscriptions.

**Since then** this fix has gone, with the tests of its notes. Subscriptions [decide once](../decide-once.md), and no filter judges a waiting match's metadata.
