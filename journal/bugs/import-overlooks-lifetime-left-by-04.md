# A lifetime that an interrupted import of 0.4 had left was never looked at again

**Fixed.**

**Found by** a model that read the upgrade notes, which only warned of it.

**How it showed.** If Rucio had [since cancelled the lifetime](interrupted-import-keeps-cancelled-lifetime.md), it stayed in force, and the data was erased once deletion was resumed. Version 0.5 reported it, and left it.

**Cause.** Version 0.4 noted a lifetime only after setting it. So nothing tells one that it left from one that a person gave in Kestrel.

**Fix.** Where the two systems disagree, [the later end holds](../doubts-keep-data.md), and no end is the latest. The import lists each.

**Cost.** If the first import was by 0.4 or followed a restore, a repeat cancels a lifetime that was given to an imported DID only in Kestrel. It does so once for each DID.

**Test.** `tests/audit/test_import_whole.py`, `test_a_lifetime_that_an_interrupted_import_of_04_may_have_left_is_cancelled_once`.
