# After a take-over, a replacement with a broken disk was never cloned again

**Found by** an independent test of old and empty disks, by a model.

**How it showed.** It failed every six seconds, so the interim never ended.

**Cause.** A follower was cloned only if it was empty, or answered and stood still.

**Fix.** It is also cloned if its disk cannot be read, is not from this era, fails six starts in a row, or never becomes consistent. That needs an
heir that serves and is not behind it.

**Cost.** A replacement that joined under 0.4, in an interim that lasts over the upgrade, is cloned once more.

**Test.** `test_an_interim_outlasts_old_and_broken_disks` in `tests/launcher/test_take_over.py`.
