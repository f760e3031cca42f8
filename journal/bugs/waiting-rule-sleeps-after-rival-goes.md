# A reworded rule stayed stuck after its rival had gone

**Fixed.**

**Found by** an independent test of the fixes to drains, by a model.

**How it showed.** The rule waited because another had its only store. That one was removed, and the first stayed stuck for 59 s, with the old reason. Its file got no copy meanwhile.

**Cause.** The wait is part of [a fix](next-drain-merges-empty-rules.md), which stays, since its bug lost a copy in silence. A stuck rule is tried again at once only when quota or the grid changes.
Otherwise it has a timer, which doubles from a minute to 6 hours.

**Test.** `test_a_reworded_rule_that_waits_goes_on_as_soon_as_its_rival_is_removed` in `tests/catalogue/test_later_data_stays_apart.py` is expected to fail.

**How it ended.** Fixed by [heirs](../heirs.md). Releasing a lock wakes the moved rules that wait on that file. `test_a_moved_rule_that_waits_goes_on_as_soon_as_its_rival_is_removed` in `tests/catalogue/test_later_data_stays_apart.py`.
