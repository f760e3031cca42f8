# A node that rejoined with a hole under 0.4 kept it after the upgrade

**Found by** the model that fixed [the hole's cause](old-primary-disk-rejoins-with-a-hole.md).

**How it showed.** Under 0.4, with `backup.to`, a former primary's snapshot from before a power cut was put back, and rejoined. After the upgrade all three nodes were in step, and that one had 21 rules where the others had 40.

**Cause.** Nodes compared positions in the WAL. This one's position and timeline are right, and only its pages differ.

**Fix.** A cell that can have such a node [stays closed until its nodes have been compared](../comparing-nodes.md), and its indexes rebuilt. If they differ, the operator takes over from the sound one.

**Cost.** Once, for such a cell: all three nodes must be up, the tables are read twice, and the indexes are rebuilt. A hole that a primary has already passed on to both others is a loss that nothing shows.

**Tests.** `tests/launcher/test_holes.py`.
