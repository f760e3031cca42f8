# With several cells, a rule goes to and fro between two full stores, and never tries the empty third

**Open.** No fix has been tried.

**Found by** an independent test of placement, by a model.

**Kind:** crash or hang. **Promises:** U9, B2, CE1; rules.md: a store that has refused a copy "is taken, for a day, to hold no more".

**Trigger:** An ordinary fault at two stores: the disks of B and C are full. A rule for `B|C|D` is on a container whose dataset was born in another cell. Weights only fix the order of the draw.

**Expected:** The rule is met at D within seconds.

**Got:** `rule.replaced` to B, C, B, C, B, at doubling rests. It stays STUCK, and D empty.

**Runs:** 2 of 2. **Control:** with container and dataset in one cell, it reaches D.

**Cause:** `full_until` is each cell's own (`catalogue/schema/sides.toml:81`). The files' cell reports only the store at which the rule waits now (`catalogue/policy/crowding.py:44`), and that replaces the list to avoid (`catalogue/policy/revision.py:166`). The home plans, and has seen no refusal (`revision.py:245`). **Same mistake elsewhere:** `crowding.to_divide`, and `rebalance-chooses-sick-store`.

**A fix to try:** Plan on all parts' breakers and refusals.

**Test.** `tests/known/placement/rule-swings-between-full-stores.py`, which is expected to fail.
