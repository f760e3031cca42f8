# The fault test of cells, on separate machines

## The question

Nothing after version 0.2 has met faults on separate machines: not the cells, the new uploads, the one clock, or the quicker replacement of a standby.
The first such runs [found three bugs](fault-testing.md#on-separate-machines) that 4,000 faults in namespaces had not. One machine has no real round trips,
no wrong clock at etcd, no power loss at a site, and no two different faults at once in one catalogue.

1. Do the promises hold on three replicated cells with random births, when partitions, freezes, power losses and a destroyed machine come from outside?
2. For how long do writes stop, under load, when the synchronous standby's machine falls silent? And the primary's?

Three cells need 18 machines. The second question takes eight of them.
