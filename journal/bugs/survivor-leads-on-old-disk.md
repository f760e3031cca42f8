# After a take-over, the survivor served from an old disk

**Found by** an independent test of old and empty disks, by a model.

**How it showed.** It lacked 20 of 20 rules. The replacement that had them was then cloned from it.

**Cause.** An interim checked no disk, and took a follower that was ahead for one that was stuck.

**Fix.** Before each start the heir [asks the others](../waiting-nodes.md) where their WAL ends, and compares its disk with a mark that it keeps in
the machine's folder. A follower that is ahead neither follows nor is cloned. Either node can then take over anew, which protects the data again, but
only the furthest that is up.

**Cost.** A synced write three times a second while the heir commits. Once a follower has joined, the heir starts only when that or both others
answer.

**Test.** `test_an_heir_serves_only_from_the_latest_disk` in `tests/launcher/test_trusting_disks.py`, and
`test_an_interim_outlasts_old_and_broken_disks` in `tests/launcher/test_take_over.py`.

**What no second disk can show.** Before any replacement has joined, a step back by less than the mark's 0.3 s, or of the whole machine, goes unseen.
