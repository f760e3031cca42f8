# A key that a filter gains is judged by its present value alone

**Found by** a model, while fixing [the second change of a filter](second-filter-change-drops-waiting-match.md).

**How it showed.** A dataset waited for quota at `stage=valid`. The filter gained `stage=valid`, and the dataset went on to `published` before the match's next try. It never got its rule.

**Cause.** A match records only the keys that the filter had when it was taken.

**Fix.** Open. Recording all metadata with each match would end it, but copies up to 20 versions of it for each subscription. Treating unrecorded keys as unknown would too, but then narrowing by a new key would drop nothing. Neither was built.

**Cost.** None.

**Test.** `tests/catalogue/test_nothing_missed.py`, the case of `test_a_waiting_match_remembers_the_value_of_a_key_that_the_filter_gained` that is expected to fail.
