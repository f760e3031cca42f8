# Registering an early write deleted ten newer ones, and failed

**Fixed.**

**Found by:** an independent test of the last fixes, by a model

**How it showed:** A name was written with `--no-register`, and then ten times with other bytes. A registration with the first one's figures failed, and the ten were deleted.

**Cause:** The registration took only the ten newest, and they failed its check.

**Fix:** [A write is only the source of an upload](../writes-are-sources.md). Every write of the stated size is tried, the newest first.

**Cost:** Each wrong one of that size makes an `upload.failed` event.

**Test:** `test_the_right_figures_find_the_first_of_many_writes_and_the_others_stay`.
