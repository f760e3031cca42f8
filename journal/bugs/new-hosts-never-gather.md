# Replacements with new host names never made the group whole

**Found by:** a model that followed the runbook for a lost site on a deployed cluster.

**How it showed:** The two replacements were started before the survivor's service was restarted. They copied it and said that they were ready, but failover never came back. No restart helped.

**Cause:** The survivor counted its followers by their nodes' names, and then founded its etcd member with the old hosts. An etcd's identity comes from its first members' addresses, so it and the others ignored each other.

**Fix:** After a take-over each server shows the hosts of its group, and a node follows only an heir that has the same. They are the supervisor's, since that starts etcd: after `kestrel restart`, the plan on the disk is newer.

**Test:** `launcher/test_take_over.py`, `test_replacements_may_have_new_hosts_and_the_machines_that_they_replace_stay_out`.
