# After a restore, a file that had only moved could be written off

**Status:** it cannot happen, since [a write-off destroys nothing](../write-offs.md). The guard below, and its test, are gone.

**Found by** an independent check of a record against the promises, by a model.

**How it showed.** A file moved from A to B after a backup, which was then restored in a new cluster. After the manual's steps it was listed as lost, and `audit write-off` ended it, with good bytes at B. Version 0.2 did the same.

**Cause.** The write-off asked the stores only about the file's replicas, and a restored catalogue lacks the newer ones. A dump's losses are believed at once, but its unknown paths are looked at only after `audit.grace`.

**Fix.** In a catalogue that has been restored, `catalogue/audit/whereabouts.py` refuses a write-off, and says how to go on, while:

- a store that is not dead has no judged dump from after the last restore;
- a store that only a replaced catalogue had has not been added again (the restore now records their names, and a removal clears one);
- a dark file has the file's name, and its size or an unknown one.

The first and last are read from what 0.2 recorded too, so its restores are covered, and the dumps since then count. A dump that was found incomplete or repeated does not count, unless an administrator handed it in empty. That is the way out at a store that gives none.
The other ways to end a file are its owner's orders, which do not rest on its being lost. An upload that was open at a restore was never given up.

**Cost.** No write-off for at least `audit.grace` after a restore, so a drain that needs one waits as long. It holds for files that are newer than the restore too, since `recover` makes such files. A store that is added later needs a first dump before the next write-off.

**Test.** `tests/audit/test_write_offs_after_restore.py`, and `test_a_write_off_waits_for_dumps_and_for_a_store_that_the_backup_lacks` in `tests/launcher/test_restore_keeps.py`. All failed without the fix. The reproducing script passes.

**Tried, or left.** Nothing that was tried failed. A clean `recover` does not lift the refusal, since it can pass a copy over: see [recover-skips-remade-replica](recover-skips-remade-replica.md).
A later test found [late-dump-lifts-refusal](late-dump-lifts-refusal.md), [dump-of-bare-mount-lifts-refusal](dump-of-bare-mount-lifts-refusal.md), [empty-dump-way-out](empty-dump-way-out.md) and [restore-by-01-not-guarded](restore-by-01-not-guarded.md).
From reading, these are left. A dump that is cut short, and not found to be, is believed. Without the replaced catalogue, or after a restore by 0.2, nothing names a newer store that is not added again.
Once deletion is resumed, a dark file that a cluster does not find at its first probe is forgotten until the next dump.
