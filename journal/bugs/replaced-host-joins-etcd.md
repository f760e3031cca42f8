# A lost machine came back and joined the etcd of its replacement

**Found by:** a model, on a deployed cluster.

**How it showed:** After a take-over, both lost machines were replaced under new host names, and then started again. One added itself to the new etcd as a fourth member, which could not run.
The loss of one more machine then cost etcd its majority. Both also kept starting Patroni under their replacements' names.

**Cause:** A node joined any group of a later era, without asking whether that still had its host.

**Fix:** That of [new-hosts-never-gather](new-hosts-never-gather.md). The machine sets its disk aside, starts neither etcd nor Patroni, and logs why.

**Test:** `launcher/test_take_over.py`, `test_replacements_may_have_new_hosts_and_the_machines_that_they_replace_stay_out`.
