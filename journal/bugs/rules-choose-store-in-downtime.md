# After one cell's outage, new rules choose a store that is in downtime, and are stuck until it ends

**Open.** No fix has been tried.

**Found by** an independent test of several cells, by a model.

**Kind:** broken promise. New data waits hours for its copy. **Promises:** CE1, S11; stores.md: in a downtime "new rules prefer other stores".

**Trigger:** One ordinary fault, at any earlier time: cell 0 was down for a minute. Later A gets a downtime of 6 h, and 20 rules ask for one copy at `A|B`. Two cells, default settings.

**Expected:** All go to B.

**Got:** Nine chose A. They are STUCK: "A is in scheduled downtime", "Next attempt in 6 h". This holds for the start of every later downtime, for as long as the clocks differ. After an outage of cell 1 (`--cell-1`) it holds for the end of each.

**Runs:** 2 of 2, and 1 of 1 with `--cell-1`. **Control:** Passed. Without the outage all 20 are OK.

**Cause:** `rules.add` (`catalogue/policy/rules.py:219`) plans with `clock.now()`, which in the API is cell 0's time. `Store.in_downtime` turns it into a date by the gaps of the rule's cell.

**Same mistake elsewhere:** By reading: `planning.py:132` and `:136`, `room.py:54`, `revision.py:166` and `:308`, `grid/rule_stores.py:36` and `copies/space.py:242`. They also misread `full_until`.

**A fix to try:** Use `clock.of(tx.grid.cell).now()`.

**Test.** `tests/known/crossings/rules-choose-store-in-downtime.py`, which is expected to fail.
