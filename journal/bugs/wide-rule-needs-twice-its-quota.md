# A stuck wide rule was taken for twice its size

**Found by** an independent test of the fixes to undo and drains, by a model.

**How it showed.** A rule with grouping `ALL` kept 900 B and had 1,500 B of quota at the destination. The drain said that it needed 1.8 kB.

**Cause.** Its size was all its locks, leaving and unplaced, divided by the stores that it had left.

**Fix.** The totals are divided by the copies that it asks for. If some are unplaced, those give the size, since none of them is leaving.

**Cost.** A wide rule that is moved again while it is still copying is taken for larger than it is.

**Test.** `tests/catalogue/test_wide_containers.py`, `test_a_drain_redirects_a_large_rule_just_if_it_fits_the_quota`.
Seen to fail without the fix. The reproducing script no longer shows the bug.
