# Second reading: synced uploads and troubled sites

A model that wrote none of these changes read them. No limit, timing, workload or seed was eased.

| Change | Verdict |
|---|---|
| `scenarios/test_quick_uploads.py` wants an XRootD upload listed there alone | As strict. The store settles for 10 minutes and the limit is still 5 s, so only a sync passes. `HOME` still needs its guard copy |
| `scenarios/test_xrootd_upload_faults.py`, `assert_kept`, likewise | As strict. It still reads each listed copy |
| `unit/test_problems.py` gives its stores a settling of 0 | As strict. Each case still wants exactly its own problem, and the new warning has a case |
| `launcher/test_restore_grants_nothing.py` also changes `sync` | Stricter |
| Under `--mishaps`, the load accepts a store that a look-up names with no URL | Right: that is the answer for a store that is down, and a store that is left out is still a breach. But it also accepted an answer with no URL at all, so it now wants another store to be offered. It does not check that the store was one that had been cut |
| A run with `--mishaps` is judged by its promises alone | It gives no K, and says so. Files that had a copy harmed are held only to having their bytes somewhere at the end |

The reader changed two tests, which want the same of a sync that now has two more requests: in `transfers/test_synced_uploads.py` the list of requests, and the count of opened files, which now counts their closings.
