# Two stores in one share of a space report each take all its free space (K35)

**Open.** No fix has been tried.

**Found by** an independent test of stalls, by a model.

**Harm:** broken promise. Kestrel overfills a site's share. **Promise:** S5 (a copy starts only if there is room, and a report can lower that).

**Takes:** Plain use. Two stores have the same `space_report`, with the same share.

**Expected:** Together they get no more than the share has free, as one store does.

**Got:** 16 MB were written into a share with 10 MB free.

**Cause:** `catalogue/grid/space_reports.py`, `note`. Each store's capacity becomes the share's free space plus its own bytes. Nothing joins the stores that have one `report_source`.

**Runs:** 2 of 2. The control, with both rules at one store, passed.

**Not tried:** The entry's other half, on what is written before a report is first read.

**Test.** `tests/known/stalls/k35-shared-space-report-is-overfilled.py`, which is expected to fail.
