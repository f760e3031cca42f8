# After the upgrade, a rule that an old drain had moved got stuck, or copied its dataset again

**Found by** an independent test of upgrades, by a model.

**How it showed.** Under 0.3 a rule was drained from A to B. Later a subscription gave the dataset a rule for B too. After the upgrade, the next file made the first rule stuck.

**Cause.** B became only the first rule's heir, and a subscription's rule counted as knowing of no heir.

**Fix.** A subscription's rule from before 0.4 knows the heirs of the drains before it, as a person's does. Its `worded_at` is empty, which in a later one means that there were no heirs to know.

**Cost.** If an erasure ends such a rule and is undone, it counts as a new one.

**Test.** `tests/catalogue/test_reworded_rules_upgrade.py`, its last test.

**Tried or weighed.** Giving the first rule the drain's words again, which would merge its later datasets' copies with other rules'.
