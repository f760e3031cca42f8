# No rule can be stated on a container of some 70,000 spread datasets

**Found by** an independent test of names and transactions, by a model.

**Harm:** hangs: each try gets "It is safe to try again" after 40 s. **Promises:** Q2, CE1. The documented limit is 300,000 collections (N21, K67).

**Trigger:** Plain use, unlimited quota. The container's datasets each have files in several cells.

**Got:** 503 "Cell 1 of the catalogue is away or too busy: ... transaction timeout".

**Runs:** It depends on speed, and the machine was busy. At 100,000 datasets in two cells: 2 of 2. At 70,000 in three, as in the script: 1 of 1. At 50,000: 1 of 2. At 30,000 it was accepted in 16 s. A run takes 5 minutes.

**Control:** With all files in one cell of the three, it was accepted in 7 s at 50,000 and in 14 s at 70,000. At 100,000 it needed three tries, for another time limit.

**Cause:** By reading: each placement marks its dataset as unsent (`catalogue/schema/parts.sql`). `catalogue/parts/following.py:30`, `follow`, then locks and compares all seven shared tables of every such dataset, part after part, within the one transaction of 20 s.

**Fix:** A crossing that is to plan or send over 25,000 collections begins again with no limit on its length. Placements and parts are written in pages, between which each cell hears from the process, so a frozen one still loses its locks within 20 s. The find's script was then accepted in 42 s, on a machine with four times as much work as cores. Nothing larger has been run.

**Tried first:** Lifting the limit only for the sending. On that machine the planning alone took over 20 s. A drain or a change that moves such a rule still gets the time only for its sending.

**Cost:** Such a transaction keeps its locks for longer. Changes to those datasets and to the grid wait meanwhile, and may get 503.

**Commit:** 198365fd, so 0.4 has it.

**Test.** `tests/cells/test_long_sendings.py`, with the thresholds lowered. It failed without the fix.
