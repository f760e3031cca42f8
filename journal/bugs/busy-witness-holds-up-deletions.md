# One store that answers 429 stops deletions at healthy stores, although a healthy witness is there

**Open.** No fix has been tried.

**Found by** an independent test of stalls, by a model.

**Harm:** hang. Healthy stores get no room back for as long as the fault lasts.

**Promises:** B6 (one stuck site must not starve every other site's queue), D1, S2.

**Takes:** One ordinary fault, with default settings. A file has three copies, and one becomes spare. The other copy that was read last is at a store that answers 429 to everything.

**Expected:** The third copy bears witness. With that store down, all spare copies went within a second.

**Got:** 3 of 6 spare copies were still there after 7 minutes. They were those whose later copy was at the busy store.

**Cause:** By reading. `decisions/sparing.py`, `witnesses`, puts the busy store first, since it is not sick. `daemons/reaper.py`, `_prove`, waits 120 s for it (`storage/busy.py`), and then gets the healthy one's word. By then `dooming._decide` finds the look at the file older than `WITNESS_VALIDITY`, 30 s. So it begins again, with the busy store.

**Runs:** 3 of 3, and twice in a trial. The control passed.

**A fix to try:** Put stores that have lately refused last, and do not sit out a 429 while another witness is left.

**Test.** `tests/known/stalls/busy-witness-holds-up-deletions.py`, which is expected to fail.
