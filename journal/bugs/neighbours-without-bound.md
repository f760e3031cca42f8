# Looking for other rules' copies had no bound, and held a turn that all moving rules need

**Found by:** a reading of the code, by a model

**How it showed:** It was not seen on a cluster.

**Cause:** A rule that left a store looked up each pair of one of its datasets and another rule, however many, during the turn.

**Fix:** With over 20,000 datasets to move, or 50,000 pairs, the rule is [placed in parts](drain-jams-on-grown-container.md), and
each part takes the turn by itself.

**Cost:** As for any rule that is placed in parts. The turn is still one for the whole cluster, and a plan that counts files keeps
it for up to 15 s.

**Test:** `tests/catalogue/test_wide_containers.py`, `test_a_large_rule_leaves_a_store_in_parts_and_keeps_apart_from_others`.
The test that is named was seen to fail with the fix taken out.
