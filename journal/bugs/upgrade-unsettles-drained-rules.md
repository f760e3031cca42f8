# After the upgrade, a rule that an old drain moved gets stuck, or copies its whole dataset again

**Open.** No fix has been tried.

**Found by** an independent test of upgrades, by a model.

**Harm:** broken promise. A rule that was OK stays stuck until someone acts, or data is copied for nothing.

**Promise:** G13 and upgrading.md: rules get their old words back, and "no copy moves, unless a drain had merged two".
Also B2 and U1: a rule is met without anybody's help.

**It takes:** plain use and an upgrade from 0.3.

**Steps:** under 0.3 a dataset's only rule is drained from A to B with `--move-rules`, and A is removed. Afterwards a
subscription gives the dataset a rule for B too. Both are OK, also with new files. After the upgrade one more file joins.

**Expected:** both rules stay OK at B. There only ever was one copy, so the drain merged nothing.

**Got:** the first rule is STUCK for all its files: "moving this one there would leave one fewer. Drain to more stores".
A no longer exists, and every file is at B. If the drain had two heirs, the whole dataset is copied to the other one.
Nothing shows at the upgrade itself, only when the next file comes.

**Cause:** `migrations/0501_words_of_drained_rules.py` gives the rule the words `A` again, so B is only its heir.
It does not record that the rule already shares B. `company.party_of` takes a subscription's rule as knowing of no heir,
so `_clash` bars B. stores.md allows that for a drain under 0.4, but the upgrade applies it to drains that are long over.

**Repeated:** 2 of 2 runs. The control, in which a person states the later rule, passed.

**Test.** `tests/known/upgrade/upgrade-unsettles-drained-rules.py`, which is expected to fail.
