# `kestrel backup` failed for a database user that may only read

**Found by** an independent test of the fixes to restores, by a model.

**How it showed.** "permission denied for table dump_marks". It had worked in 0.2.

**Cause.** The fix of `newer-dump-passes-for-seen` writes a mark before each dump.

**Fix.** Such a user dumps without a mark, as from a catalogue that takes no writes.

**Cost.** Its dumps are told from older ones only by a new name or account, as those of 0.2 are.

**Test.** `tests/launcher/test_restoring_further.py`, `test_a_user_that_may_only_read_can_make_a_dump`. Seen to fail without the fix. The reproducing script is clean.
