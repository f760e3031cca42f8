# Widening a filter dropped a waiting match, if the filter had gained a key meanwhile

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** The filter gained `stage=valid`, and a waiting match stood. Its dataset went on to `published`, the pattern was widened, and the dataset never got its rule.

**Cause.** A match that stood under a new filter noted the filter's version, but not the values of its new keys.

**Fix.** It is recorded by the same statement as any other match, with those values. [A gap remained](new-filter-key-sees-only-today.md) until its first try under the new filter.

**Cost.** One more statement for each waiting match after a change of the filter.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_waiting_match_remembers_the_value_of_a_key_that_the_filter_gained`. Seen to fail without the fix.

**Since then** this fix has gone, with the tests of its notes. Subscriptions [decide once](../decide-once.md), and no filter judges a waiting match's metadata.
