# While one store is stuck, uploads to healthy stores stay pending for minutes, although another second site is idle

**Open.** No fix has been tried.

**Found by** an independent test of stalls, by a model.

**Harm:** hang. The job waits, and its only copy is not safe meanwhile.

**Promises:** B6 (one stuck site must not starve the others), UP2, UP5, S2.

**Takes:** One ordinary fault, with default settings. A store answers, but takes no copy: a dCache with a full queue, or any store that says 429.

**Expected:** The upload is confirmed within seconds, by a guard copy at the healthy site.

**Got:** A file of 333 MB, the brief's mean, was still pending 90 s after its PUT. The healthy store got nothing, and the status said "All is well". One of 30 MB was pending after 60 s. One of 30 MB whose dataset had a rule for the stuck store took 42 s, against 1.3 s.

**Cause:** `decisions/saving.py`. `lacks_guard` takes any replica that is `copying` as hopeful for 2 s plus 1 s for each MB, and three times that for a guard copy. It never asks whether a byte has moved. So a file of over 200 MB waits out the whole settling, 10 minutes. A busy store is never sick (S3), so `_can_save` passes it, and `choose_guard` goes on choosing it for later uploads.

**Runs:** 2 of 2, one of them with `--busy` (429), and a trial at 30 MB. The control passed.

**K80 itself:** This is the failure that K80 names, but not the cause of that run, whose stores did not settle. A store that hangs wholly is found down, and cost an upload 5 s.

**A fix to try:** Judge the copy by its progress, and pass over a store whose copies lately did not begin.

**Test.** `tests/known/stalls/k80-stuck-store-stalls-others-uploads.py`, which is expected to fail.
