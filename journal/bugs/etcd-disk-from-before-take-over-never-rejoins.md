# An etcd disk from before a take-over did not show as old

**Found by** an independent test of old and empty disks, by a model.

**How it showed.** Its member never joined, and the next single failure stopped the catalogue.

**Cause.** The take-over began the count anew, and only a disk with a lower count was old.

**Fix.** The count goes on across a take-over. A disk must match the record, and not merely reach it. That also covers folders that took over under
0.4, and the disk of a machine that was replaced.

**Cost.** A machine's folder that alone is put back makes its member join afresh.

**Test.** `test_a_log_does_not_vote_if_it_is_put_back_or_from_before_a_take_over` in `tests/launcher/test_trusting_disks.py`.
