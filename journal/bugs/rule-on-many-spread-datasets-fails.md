# No rule can be stated on a container of some 70,000 spread datasets

**Open.** No fix has been tried.

**Found by** an independent test of names and transactions, by a model.

**Harm:** hangs: each try gets "It is safe to try again" after 40 s. **Promises:** Q2, CE1. The documented limit is 300,000 collections (N21, K67).

**Trigger:** Plain use, unlimited quota. The container's datasets each have files in several cells.

**Got:** 503 "Cell 1 of the catalogue is away or too busy: ... transaction timeout".

**Runs:** It depends on speed, and the machine was busy. At 100,000 datasets in two cells: 2 of 2. At 70,000 in three, as in the script: 1 of 1. At 50,000: 1 of 2. At 30,000 it was accepted in 16 s. A run takes 5 minutes.

**Control:** With all files in one cell of the three, it was accepted in 7 s at 50,000 and in 14 s at 70,000. At 100,000 it needed three tries, for another time limit.

**Cause:** By reading: each placement marks its dataset as unsent (`catalogue/schema/parts.sql`). `catalogue/parts/following.py:30`, `follow`, then locks and compares all seven shared tables of every such dataset, part after part, within the one transaction of 20 s.

**Same mistake elsewhere,** not tried: a drain or a change that moves such a rule sends the same rows.

**Commit:** 198365fd, so 0.4 has it.

**Test.** `tests/known/names/rule-on-many-spread-datasets-fails.py`, which is expected to fail.
