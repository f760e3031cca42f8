# A rule waits for a nearest source that answers 429, and never turns to a healthy one

**Open.** No fix has been tried.

**Found by** an independent test of stalls, by a model.

**Harm:** hang. It lasts as long as the fault, and nothing shows it.

**Promises:** B6 (one stuck site must not starve the others), B2, S2, LK2 (a dearer source is used once the cheapest has failed or proved much slower).

**Takes:** One ordinary fault, with default settings. A file has a source on the destination's continent, and one on another. The nearer answers 429 to everything.

**Expected:** The copy comes from the other source. With the nearer one down, the rule was OK after 1 s.

**Got:** None of 3 files of 100 bytes was copied in 7 minutes. `rule explain` said "queued or being copied" and that nobody needs to act. The status said "All is well".

**Cause:** `daemons/mover/copier.py`. `_pull` turns any 429 into `Side.BUSY`, and `_give_up` then gives a `Later` with a delay, and with no store blamed. `flows.py` shuns only sources that were blamed with no delay. A busy store is never sick, so `routing.route` keeps it as the only choice. `sources.judge` leaves a slow source only after some bytes have moved.

**Runs:** 3 of 3, and twice in a trial. The control passed.

**A fix to try:** After a few refusals by a source, try the next one. That need not make the store sick.

**Test.** `tests/known/stalls/busy-source-is-never-left.py`, which is expected to fail.
