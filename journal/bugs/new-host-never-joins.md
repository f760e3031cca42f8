# A node that is replaced under a new host name never joins etcd

**Status:** Fixed.

**Found by:** an independent test of the take-over's runbook, by a model

**How it shows:** The new machine copies the catalogue, but its service is never ready. The status lists no problem, although etcd has only two members that run.

**Cause:** etcd keeps the lost member's address. Only the re-forming of a group after a take-over changes its members' addresses.

**Fix:** The new machine removes the member that has its name at another host, and joins. It does so only if both other servers show the same three hosts as it has, so the replaced machine cannot return and do the same.

**Test:** `test_one_lost_machine_is_replaced_under_a_new_host_name` in `tests/launcher/test_take_over.py`.
