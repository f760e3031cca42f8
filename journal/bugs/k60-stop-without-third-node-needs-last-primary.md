# After a stop with the third node down, writes wait for the machine that led last (K60)

**Known issue (stuck or slow).** If the machines are stopped while the third node is down or far behind, writes wait until the one that led last is started.

**Open.**

**Found by** a review of the documented limits, by a model.

**How it shows.** The third node is down or far behind. The primary is stopped, the standby is promoted, and is stopped too. The first and the third are started, and take no writes.

**Cause.** Etcd names only the last primary, which had no standby to name. The other two are then as [after a second failure](k45-second-failure-stops-writes.md).

**Weighed.** Keeping the former primary named, since its successor can have acknowledged nothing. It would lead again beside a disk that has begun the same next timeline, which is [a bug that was fixed](deposed-primary-leads-again.md). Not built. With a sound third node, machines [stop in turn](overlapping-stops-need-one-machine.md).

**Test.** `test_any_two_machines_serve_after_a_stop_with_the_third_node_down` in `tests/known/test_catalogue_nodes.py` is expected to fail.
