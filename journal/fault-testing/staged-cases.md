# Staged cases

**The problem.** The fault test passed at `198365fd` (0.4), where independent tests then found 192 bugs. Its drawn faults last 25 s at most, meet stories by chance,
and never put two catalogue machines in different states. Its rot was always reported, on disk, and its drains met no rebalance or link.

**The choice.** Adding kinds to the menus would change every seed's schedule, and chance would still seldom give five steps in order.
So a [case](../../docs/promises.md#staged-cases) has a fixed script in place of the drawn faults, under the same load and checker.
