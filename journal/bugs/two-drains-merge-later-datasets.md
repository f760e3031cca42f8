# After two drains, datasets that joined a container got one copy for two

**Found by** an independent test of the fixes to placement, by a model.

**How it showed.** Rules for A and for B were reworded to expressions that both allowed D. The old data stayed apart, but each later dataset got one copy, at D.

**Cause.** A rule was kept from other rules' stores only while it left one. For new data, rules prefer each other's stores.

**Fix.** A reworded rule and one with other clauses are rivals. For a new dataset or file, each ranks last the stores that a rival has chosen, and before that
those that a rival with few choices may need. A reworded rule leaves empty datasets unplaced, and keeps its mark through an undo.

**Cost.** Rules that shared a copy, and now differ in their words, make one more of later data. A rule waits at a full or sick store rather than go to its rival's at once.

**Still open.** Rules that 0.2 reworded have no mark. To treat rules with the same words as rivals too would give each account that shared a copy one of its own.

Rules that had no files were thought to get the same words and then share. Their test failed for another reason: [such a rule was not reworded](drain-leaves-rule-of-empty-dataset.md) until it had a file.

**Test.** `tests/catalogue/test_later_data_stays_apart.py`. Seen to fail without the fix. `test_rules_that_the_last_release_reworded_keep_later_datasets_apart` is the expected failure. It takes the marks away.

**How it ended.** Fixed by [heirs](../heirs.md). The upgrade takes the old words from the history. `tests/catalogue/test_reworded_rules_upgrade.py`.
