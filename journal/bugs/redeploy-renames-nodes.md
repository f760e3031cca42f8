# Deploying again with the hosts in another order started an empty catalogue

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Every machine started, the status said that all was well, and there were no rules.

**Cause.** Nodes were named by the hosts' order at each deploy, and disks go by the node's name.

**Fix.** A host keeps the name that the latest plan gave it. A machine that has run only as another node refuses to start.

**Cost.** None.

**Test.** `tests/launcher/test_deploy.py`, `test_deploying_again_keeps_each_nodes_name_whatever_the_order`. Seen to fail without
the fix. Also `test_a_machine_does_not_start_as_another_node_than_it_has_been`. The reproducing script is clean.
