# With several cells, a file that joined late could take an earlier file's quota

**Fixed.**

**Found by:** the fault test on three cells, once, in CI

**How it showed:** A breach of "P7 a file that joins later spends no reservation". A rule had reserved its account's whole limit, 10,152 bytes, for a file of cell 2. A file of 2,607 bytes then joined the dataset in cell 0.
The record has these steps, in seconds after the rule was accepted:

| At | The rule |
|---|---|
| 0.5 | Is stuck on the newcomer, rightly. Cell 2 has yet to lock the first file |
| 1.8 | Is stuck on both |
| 2.7 | Has copied the newcomer. The first file never fits again |

No fault touched an evaluator or a catalogue then.

**Cause:** A stuck rule is placed again, and carries its reservation over. That was then divided among the cells anew, in proportion to the bytes that each had not paid for, the newcomer's among them.
So cell 2 kept four fifths, which was too little for its file. Both parts were refunded, and the next try gave the room to the file that fitted. It takes only one cell's evaluator being a moment behind another's. Version 0.4 has the same line.

**Fix:** What is carried over stays in its cell, and only what the new plan costs besides is divided. That is divided by the totals from which it was worked out, so that files for which nothing is reserved draw no share. A rebalance carries its reservations over in the same way.

**Cost:** None.

**Test:** `tests/cells/test_reservations.py` forces that order, and its four cases failed without the fix. It also lets the cells' steps run in shuffled order: 7 of 40 seeds failed without the fix, and none of 60 with it.
Nor did any of 200 runs with all steps at once. The fault test and its check were right, and are unchanged.
