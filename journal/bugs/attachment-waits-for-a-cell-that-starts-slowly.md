# An attachment went unanswered for 65 s

**Found by:** the fault test on three cells with eager packing, seed 5504, which breached "Calls are answered while others are". A model traced it in the record and the logs.

**Cause:** Two of the three files lay in cell 2, which could not commit for 63 s, while the other cells served the same client. No wait for the packer's gate was logged on any node. No defect was found, and none was fixed.

| Seconds after the call | What happened |
|---|---|
| 0 to 10 | The first try was held back by the test, and the next ran out. Crossings then waited up to 3.1 s for the right of way, and a try may take 4 s |
| 10.5 to 14 | All three machines of cell 2 had no power |
| 38 and 48 | Patroni began on two of them, the later being the former primary. The third waited for that one, which had later writes |
| 52 to 59 | The test killed the cell, with the former primary still in crash recovery |
| 65 | The client gave up |
| 74 | The cell had a primary and a standby again. The dataset then listed the files, so a try had taken effect |

The schedule rests 15 s after a power loss. The machine had several times more work than cores, as in [the earlier stalls](writes-stall-on-a-starved-machine.md), where Patroni took 12 s to begin.

## What is not shown
- The logs do not say how the 24 and 34 s before Patroni began were shared between mounting, the supervisor and etcd.
- That the early tries waited for the right of way is inferred. The logs do not name calls.

**Change:** None. The check excuses only a cell that the test keeps down for a whole minute, and such a run still fails.
