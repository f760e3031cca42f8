# The upgrade overwrites a rule's stores that its owner chose after a drain

**Open.** No fix has been tried.

**Found by** an independent test of upgrades, by a model.

**Harm:** wrong answer. An acknowledged change to a rule is lost, and data goes to a store that the owner had left.

**Promise:** G1 and G2 (an upgrade breaks no promise), U7 and B2. G13 gives old words back only to rules that a drain
reworded. Migration 0501 itself says that a rule keeps its words "if its owner has changed it since".

**It takes:** plain use and an upgrade from 0.3.

**Steps:** under 0.3 a container has a rule for A. `store drain A --to B --move-rules` rewords it to B. Later the rule
is moved by hand to C, and then to B. After the upgrade the drain of A is cancelled, and new datasets join.

**Expected:** the rule says B, and keeps every dataset at B.

**Got:** the rule says A from the upgrade on. All 8 new datasets went to A and none to B, and the rule is OK.

**Cause:** `_rewordings` in `migrations/0501_words_of_drained_rules.py` reads only the `rule.changed` events of the
expirer. `_Grid.restored` then takes the rule as untouched if its present words equal the drain's. A person's later
`rule.changed` is never looked at. By the code, a rule whose owner restated it as "2 of B|C" after a drain
to `B|C` becomes "2 of A" likewise. That was not run.

**Repeated:** 2 of 2 runs. The control, in which the drain does not reword the rule, passed.

**Test.** `tests/known/upgrade/upgrade-undoes-owners-rule-move.py`, which is expected to fail.
