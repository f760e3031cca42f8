# A deposed survivor named too late a time for its missing writes (K41)

**Found by** a review of the documented limits, by a model.

**How it showed.** It named its own last commit, which nobody had confirmed. Its successor had acknowledged writes before that.

**Cause.** The time was bounded only by the last contact, which a node that went down lacks, and which is later if it has met its successor.

**Fix.** Each second the watchdog notes which timeline the named primary is on (`ha/timelines.py`). The time is no later than the last note of the disk's own timeline. With no note, no time is named.

**Cost.** One small write a second, which is not synced. The time may be a few seconds early, or more after a power cut.

**Not taken.** Reading it from the WAL or the slots. A spare that followed the deposed primary has the same unconfirmed commits.

**Test.** `test_a_deposed_survivor_names_no_time_after_its_successor_was_named` in `tests/launcher/test_trusting_disks.py`.
