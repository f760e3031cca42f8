# A catalogue whose parts are far apart

**The problem.** With three sites 150 to 250 ms apart and no fault, the far API refused 55% of its look-ups. And two routine restarts moved first the synchronous standby and then
the primary to a far site, for good. All figures here are single runs, in network namespaces on a machine with twice as much work as cores.

## The roles
| Option | Outcome |
|---|---|
| Patroni's `sync_priority` and `failover_priority` | Not built. The best standby depends on which node leads, a priority outweighs our rule against laggards, and neither moves a primary back |
| Each watchdog measures, and the primary's moves the roles | Chosen (`decisions/nodes/roles.py`, `launcher/ha/placing.py`). After the two restarts a look-up's median was 68 ms, and had been 1.7 s |

A node that stepped out for a wrong clock or a cut network must not get the lead back, so the same signs are checked first. Each move also doubles the wait for the next.
At first that held for standbys too, which then stayed far away for a minute longer.

## Limits that assumed no distance
Each now grows with the round trip, as the kernel has timed it. Our own timing would grow with load.

| Limit | What it did |
|---|---|
| 1 s for a fence | A new connection takes over 20 round trips, so the catalogue was called silent. With this alone, none of 3,078 look-ups was refused, but 1.4 uploads a second of 11 ended |
| 2 s for a shared batch | With unprepared statements, one can overrun that |
| 0.25 s for a loan | All far work counted as slow |

Allowing for a new connection only while none was idle was not enough: a cold start still had refusals.

One caller that hung up had its batch tried in halves, one after another, at a second each. More callers then gave up, and 4 of 10 batches were rolled back.
The batch is now first repeated whole without that caller. The gains of this and of the longer limit for batches were not measured apart. Together they left no rollback, and the API at 150 ms then finished all its uploads, in 3.8 s.

## Round trips
Three reads now carry their own fence: the poll for revocations, and the two of an upload's finish. Each fell from 0.39 to 0.23 s at 100 ms.

| Of an upload | Trips to the primary | Waits for the standby |
|---|---|---|
| Start | 7 | 1 |
| Finish: the file, its MD5, the step | 1 + 1 + 4 | 3 |

**The aim is not reached.** It was a median under 1.5 s at K = 5, with sites 100 ms apart and half the calls at the far API. It is 2.1 s, with no call refused. Runs that showed 1.3 s were misleading: their clients had begun to shun the far API.
Left to try: read the MD5 with the file; send `BEGIN` and the last write with their neighbours; more than three lanes for a far batcher; and keep far daemons off the files that an upload's step must hold.
