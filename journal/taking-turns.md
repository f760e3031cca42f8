# K = 170, and registrars that take turns

**Status:** K = 170 is missed on 32 cores, at about 118 ms of CPU for K = 1. The goals were 250 and 70. Turns are [a patch](taking-turns/rota.patch), and not in use.

## The runs
Each pair of rows ran in turn on an otherwise idle 32-core AMD EPYC VM, with `-k 170 --cores 32 --quick --duration 30 --without check --stores-folder /dev/shm`. The runs are too short for their K to count.
\* marks a starved host. Refused calls cost little, so a run with many looks cheaper than it is. The second pair has half an hour of other changes too, so only rows of one pair compare exactly.

| Code | ms for K = 1 | Calls that failed | Overdue copies | Look-ups' p99, ms |
|---|---|---|---|---|
| Before | 114, 110\*, 110 | 28,015, 54,678\*, 45,451 | 3,769, 3,624\*, 870 | 94, 3,540\*, 129 |
| With the pool's fix, turns, the leaner query of progress, 8 API processes and 6 movers | 117\*, 113\*, 120 | 30,076\*, 33,211\*, 32,050 | 548\*, 4,241\*, 5,435 | 99\*, 92\*, 86 |
| With [all fixes](bugs/busy-links-fall-behind-at-the-start.md), that query, 6 API processes and 6 movers | 109, 119, 119 | 51,854, 6,065, 4,189 | 13,115, 2, 0 | 121, 75, 73 |
| And turns | 116, 117, 116 | 1,848, 0, 24,155 | 0, 0, 10 | 61, 58, 114 |

One run, the second with turns, met every condition but the look-ups'. Its cores were PostgreSQL 5.4, API 3.9, movers 3.6, registrars 3.5, reapers 2.4, evaluators 1.0, stand-ins 4.7 and the load 2.3.

## The floor again
The stand-ins and the load take 41 ms for K = 1 beside Kestrel's 118, so K = 170 fills 27 of 32 virtual cores. K = 250 on as many would leave Kestrel 67 ms.
No large item is left to take. `log_statement_stats` gave each message's own CPU at K = 20, in one run on a crowded machine, with shorter pauses than a busy cluster has.

| Of the CPU in PostgreSQL's statements | About, % |
|---|---|
| Rules: stating, progress, announcing, quota and pending work | 25 |
| Writing files, with their counters, tasks and events | 24 |
| Look-ups | 17 |
| Holding and reading files | 12 |
| BEGIN, COMMIT and fences | 10 |
| Across all those: starting the executor, and planning | 20 |

A file's row is written about 250 times for K = 1, and counters 100 times. WAL is 165 kB. By `perf`, 70 to 77% of a mover, registrar or reaper is the interpreter, and no Python function has over 3% by itself.
So by our estimate tuning ends near 100 ms and K = 190. For 70 ms, copies and deletions would have to lose their coroutine for each file, and look-ups their statement for each tick.

## Turns
An API process gives each list of small writes to a registrar at random, so each of six gathers for half a second. With the patch all choose the same one, by the machine's clock, for as long as it takes to fill a batch.
That gave 2% of the CPU against the two runs without it that did as much work, and an upload's median of 1.2, 1.2 and 1.4 s against 2.1, 1.4 and 1.3.
Both lie within the other side's range, and the overload tests were not run with it. It is the first thing to time again, at a K that holds.

## What else was tried or weighed
| Option | Verdict |
|---|---|
| 8 API processes, not 6 | About half a core more, and look-ups' median stayed near 30 ms. Not kept |
| Movers are rounded up: 2 on 8 cores, and 6 on 32 | Kept. One is full at about K = 50. No machine of 4 or 8 cores was timed |
| A rule's progress looks for failing, hindered and buffered copies only if it lacks some | Kept. That query was 5% of PostgreSQL. Not timed by itself |
| A registrar for each range of stores | Not built. By estimate, six times as many messages would cost most of what it saves |
| One row for a batch of clients' paths in `loose_paths` | Not built: about 0.3 ms, for a change of stored data |
| More WAL between checkpoints. At K = 170 the default of 1 GiB should bring one every 20 s | Not tried. Recovery after a crash would take longer in proportion |
| Cheaper stand-ins | Their code was read, and left. They already make raw system calls and remember tokens |

## Untraced
- Look-ups' median is 27 ms at this K, with the API processes 65% busy.
- In four runs a rule of 2 or 6 files that was stated at about 20 s took over 12 s. All five that we looked up were on the most popular datasets of their size.
  Such a copy may [wait to come by way of another store](../docs/transfers.md), or be passed over while its file is held.
