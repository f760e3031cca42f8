# Fault runs on a starved machine took no write for over 30 s

**Found by:** [Four fault runs](../fault-testing/runs.md#runs-in-which-writes-stalled), which breached "Writes go on once a fault is over". A model traced three. It did not read the record of the fourth, seed 3404.

**Cause:** In two, the test's own clients were too short of CPU to send a write. In the third, the catalogue took most of the time to start after a blackout. No defect of the cluster was found, and none was fixed.

| Run | No write for | From one try to the next | The catalogue |
|---|---|---|---|
| Seed 35 | 61 s | 10.1 s | Its last fault had ended 10 s before, and one API was starting again. Some reads were answered throughout |
| Seed 3602 | 48 s | 12.2 s | It failed over once, in 4 s. Some reads were answered throughout |
| Seed 3603 | 37 s | 7.5 s | It could commit 26 s after the blackout's end, and its standby was muted a second later |

A try may take 4 s, and the client then rests for at most 0.5 s. Both are its own timers, which no server can stretch. So its loop ran seconds late.
A try that runs out breaks its connection, and a new one takes several turns of that loop, so the next runs out too. Reads still had the API that gets no writes.

Under 3603, Patroni began on the primary 12 s after the power came back. Crash recovery took 6 s more, starting PostgreSQL 4 s, and promotion and naming the standby 4 s.
The first write came 8.5 s after that, from clients with 2,800 calls in hand.

## Forcing it
[starved_client.py](../fault-testing/starved_client.py) gives the test's client 1,300 calls at once, on a cluster with no fault. From second 15 to 105 it may run for 5% of the time.
A second client at the same address opens a new connection for each write. The machine had 32 cores, and a load above 100.

| Seconds | The starved client's writes | From one try to the next | The other's writes | Its slowest |
|---|---|---|---|---|
| 0 to 15 | 3,686 | | 23 | 0.45 s |
| 15 to 30 | 155 | | 24 | 0.20 s |
| 30 to 105 | 0 | 12 to 20 s | 126 | 0.27 s |
| 105 to 135 | 22,286 | | 51 | 0.29 s |

That was the second of two runs. In the first the other client did as well, but the starved one had no write even after second 105, and gave up no call. Its record was not kept, and we do not know why.

## What is not shown
- The three records hold no client that had enough CPU. So a stall of the API at the same time cannot be ruled out.
- Clients with a backlog [recover slowly](KH9-impatient-clients-after-long-pause.md), which is still open. When seed 3603 was run again, with floods, they kept 1,300 to 2,000 calls in hand for 70 s after the blackout.
  Each ran for a quarter of that time and waited for a core for the rest, while the API processes still had idle time.

**Change:** The breach now says how far apart the tries began. Its limit is the same, and such a run still fails.
