# A link at a second store vouched for its own target

**Found by** an independent test of erasure and deletion, by a model.

**How it showed.** A file was registered at two stores of one site, at one through a link to the other. The target was deleted on the link's word.

**Cause.** Twins were sought only at the doomed path's own store.

**Fix.** The [last look](../last-look.md) compares sizes and dates with adopted replicas at every store that may share its disks. The audit does too.

**Cost.** A true copy with the same date, to the second, is left and reported as dark, unless the two stores name different sites. A deletion waits while such a twin's store is down.

**Test.** `tests/audit/test_last_look.py`, `test_the_reaper_leaves_the_target_of_a_registered_link` and `test_the_audit_leaves_the_target_of_a_link_at_another_store`.
