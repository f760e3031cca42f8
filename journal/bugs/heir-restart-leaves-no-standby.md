# A survivor that went down at the hand-over never got a standby again

**Found by** an independent test of failover, by a model.

**How it showed.** After its restart it ran its interim server for ever, while the replacements had gone on to Patroni.

**Cause.** It waited for two interim followers, and never asked whether etcd had been told already.

**Fix.** Heir and followers now end the interim by the same test. The heir seals its disk only after an orderly stop, so after a crash it compares
that with both others.

**Cost.** None measured.

**Test.** `test_an_interim_outlasts_old_and_broken_disks` in `tests/launcher/test_take_over.py`, in whose last step the heir starts with a record of
an interim that the others have left.
