# A node with a slow disk passed for down, and an older one took over

**Found by** an independent test of catalogue nodes, by a model, as a lead from reading.

**How it showed.** A waiting node that was ahead took 2.5 s to read its WAL. `kestrel take-over` on a node that was behind offered to go on.

**Cause.** No answer within 2 s counted as no node.

**Fix.** The command also makes a TLS handshake with each node, which needs no disk. One that completes it gets 30 s more, and if it is still silent the command refuses.

**Cost.** A node whose disk hangs must be stopped before another takes over. A whole machine that is frozen still passes for down, [as one that is cut off does](k09-cut-off-nodes-work-on.md).

**Not taken.** The same rule for an heir that restarts. One hung follower would then keep it from serving beside a sound one.

**Test.** `test_a_node_with_a_slow_disk_does_not_pass_for_down` in `tests/launcher/test_trusting_disks.py`.
