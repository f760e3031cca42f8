# One stuck store holds up the copies to healthy stores on its continent

**Open.** No fix has been tried.

**Found by** an independent test of stalls, by a model.

**Harm:** hang. This is the failure that the brief names.

**Promises:** B6 (one stuck site must not starve every other site's queue), S2 (a slow store does not slow other rules). LK1 states the bound below, but that is no fix.

**Takes:** One ordinary fault, with default settings. Two stores on one continent want the same data from another. One answers, but takes no copy: a dCache with a full queue, or any store that says 429.

**Expected:** The rule for the healthy store is met within seconds. Its source, its store and its link are all well and idle.

**Got:** None of 3 files of 100 MB had begun after 150 s. The other rule was another account's. `rule explain` said "queued or being copied" and that nobody needs to act. The status said "All is well".

**Cause:** `decisions/scheduling/crossings.py`, `Crossings._awaited`, waits for any cheaper peer in `spreading.arriving`. That lists each replica that is `copying` at a store that is not sick, whether or not a byte has moved. A busy store is never sick (S3). The wait is `_patience`: 2 minutes plus 4 s for each MB. That is 24 minutes for the brief's mean file, and 5.6 hours for 5 GB. Each file waits anew.

**Runs:** 2 of 2, one of them with `--busy` (429), and both in a shorter trial at 3 MB. The control passed.

**A fix to try:** Wait only for a peer that makes progress, as the other branches of `_awaited` try to.

**Test.** `tests/known/stalls/stuck-store-stalls-neighbours-rules.py`, which is expected to fail.
