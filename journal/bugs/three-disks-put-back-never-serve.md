# Three disks that were put back on purpose never served

**Found by** an independent test of old and empty disks, by a model.

**How it showed.** If the third node's copy was the newest, the other two set theirs aside, and nobody could lead.

**Cause.** The newest etcd member's marks were beyond both named disks. No rule names the third node, since it may lack acknowledged writes.

**Fix.** Removing the count is the operator's word that those are given up. Each node keeps that word until it is let in. If both named nodes have it
and have lost their disks, the last primary names the third.

**Cost.** None. Since [etcd's log has moved](../etcd-log.md), a take-over does this instead.

**Test.** `test_three_disks_that_are_put_back_on_purpose_serve_although_the_thirds_is_the_latest` in `tests/launcher/test_take_over.py`.
