# Tests that a busy machine starved

Each test worker has its own session, and so its own share of the cores. Tests that rested on speed or order now force their case.

## The problem
Each full run had a few failures, different ones each time, and most were time-outs. In one run at a load of 110 to 190 on 32 cores,
a rule on ten files that needed no copy was not met in 60 s.

Linux shares cores among sessions (`sched_autogroup_enabled`). Every supervised daemon and every PostgreSQL backend has its own.
The 22 test workers, with their stand-ins, APIs, XRootD servers and clients, had one between them.
Three samples of 8 s, from each thread's `schedstat`, with other work on the machine:

| Processes | Cores used | Time waiting for a core, over time running |
|---|---|---|
| The workers' one session | 3.2, 3.3, 3.9 | 2.3, 4.0, 3.1 |
| All sessions but the eight that waited most | 15, 18, 15 | 1.0, 1.9, 1.8 |

Each worker now calls `setsid`. The number of workers fell from 22 to 16 at the same time, so the gain of each alone is not known.
Runs at a load of 200 still had time-outs.

## Tests that rested on chance
| Test | Cause | Now |
|---|---|---|
| Uploads in seconds | The limit counted waits for a core | The same limit, less those waits. It is strict only on a quiet machine |
| A call at the limit | Its transaction was idle for too long | Idle time is counted in CPU time. It reached 46% of its limit |
| A token that ends before the settling | It lasted 5 s, with the client's start | It lasts 120 s, of a settling of 600 s, and a second site must have the file |
| A source that crawls | By the code, its rival seems no better if that one's only copy took over 3 s | The first measurements are fixed |
| A process that is cut off | The cut came after a sleep | It comes at a chosen ping |
| Paths that wait | They wait only while copies are quick | The test admits them 60 s ahead |
| A call just behind a suspension | With several cells, a change leaves a lock's queue after 200 ms | In that module it stays |
| Errands of siblings | Four beats of 10 ms shunned a sibling | Only the tests of silence shun |
| An exception to a campaign | Three calls had to come within a notice of 3 s | The expirer is held until they have |
| The properties | Each run drew new examples, so one tree could pass and then fail | They replay, unless `--hypothesis-profile=new` is given |
| A carousel whose file has left the tape, in two tests | It is done once its copy is the last, which may be before the tape is mended | They also wait until that copy has gone |
| Revisions under crashes | It ran for 12 s, and then required that some rule had been replaced | If none has, the changes and their checks go on without crashes until one is |
| A failover amid a commit | Its look for a waiting commit could try the paused standby first, for 5 s. The standby was then replaced, and pausing it held nothing up | It asks the primary on an open connection, and pauses whichever standby is named |
| Work that overruns | By the code, a look at the catalogue from the test's outage could fail during the next try. It failed once, and left no log | It waits for that look to end |

## What did not work
A power cut's test had failed once, and left no log. It then passed 60 times at a load over 100. With its event loop slowed 25 times it failed
eight times of eight, but before the cut, which shows nothing. Its cause is not known. It now fails at once if the file is marked lost.

## What is left
- `test_dumps_are_collected_from_the_store` timed out once at a load of 207, with nothing in its logs.
- `launcher/test_arrears.py` needs its caller to outpace a slowed daemon. It timed out once, while the workers shared a session.
