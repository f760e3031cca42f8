# A sick replacement stopped writes, and a second take-over changed nothing

**Found by** an independent test of the fixes to nodes, by a model.

**How it showed.** Its disk was full. The command said "Took over", and commits went on waiting.

**Cause.** [Commits now wait for it](k08-interim-commits-on-one-disk.md), and any answer from it counted as following.

**Fix.** The command tries a commit. If none is confirmed in 10 s, it takes over anew.

**Cost.** Those 10 s.

**Test.** `test_an_heir_that_cannot_commit_takes_over_anew_although_its_follower_answers` in `tests/launcher/test_trusting_disks.py`.
