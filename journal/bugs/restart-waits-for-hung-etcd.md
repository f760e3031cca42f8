# `kestrel restart` waited for ever for the etcd member that it was to restart

**Fixed.**

**Found by** an independent test by a model, which paused a member and then tried to restart it.

**Cause.** Before it touched a node, the command waited for all three to answer.

**Fix.** For an etcd member it waits only for the other two, which are the majority. Patroni's restart still needs all three in step, since it moves the primary.

**Test.** `test_an_etcd_member_that_hangs_can_be_restarted` in `tests/launcher/test_upkeep.py`.
