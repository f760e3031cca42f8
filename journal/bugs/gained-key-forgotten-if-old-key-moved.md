# A gained key's value is forgotten if an older key has moved on

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** A match waited for quota, taken at `stream=muon`. The stream became `merged`, the filter gained `stage=valid`, and the stage went from `valid` to `published` before the next try. The match was dropped.

**Cause.** The values that a change [queues for waiting matches](new-filter-key-sees-only-today.md) are matched as a whole. Only a try lays the match's own notes over the values.

**Fix.** A new filter no longer judges a waiting match by metadata at all: subscriptions [decide once](../decide-once.md).

**Test.** `test_a_waiting_match_remembers_a_gained_key_though_an_older_one_has_moved_on` in `tests/catalogue/test_nothing_missed.py`, which failed without the fix.
