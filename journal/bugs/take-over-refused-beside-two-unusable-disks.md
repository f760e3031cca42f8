# A take-over was refused beside two nodes that could never serve

**Found by** an independent test of the fixes to nodes, by a model.

**How it showed.** Both had lost or old etcd disks, and their logs said to take over. The command said that two nodes need none.

**Cause.** [Our fix](take-over-does-not-look-again.md) took any two waiting nodes with a copy for a group that is about to serve.

**Fix.** A node also says whether it can vote, and only two that can count so. One that is ahead still prevents the take-over.

**Cost.** None.

**Test.** `test_a_node_takes_over_from_two_that_cannot_vote` in `tests/launcher/test_trusting_disks.py`.
