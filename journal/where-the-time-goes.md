# Where the time goes

**Status:** measured twice at 903 million files and K = 100, on 55 VMs with 272 cores. Both runs missed, and both were starved: the VMs lost 14 and 15% of their time to their hosts.
Kestrel used 27 to 29 times the least CPU that the work could need. [where-the-time-goes/](where-the-time-goes) has each run's output.

## The questions that one machine cannot answer
900 million files take 670 GB, and our machine has 76 free. At that size and K = 100:

1. How do the machines spend their time, and how far is that from the least that they could need?
2. What makes the slowest 1% of look-ups slow? [Earlier runs](nine-hundred-million.md#look-ups) could not tell Kestrel from the VMs' hosts.
3. Does the load still begin badly, and why?
4. What do look-ups in lists and the optimised interpreter gain with 43 cells, where a list has few calls for each?

## Method
`benchmarks.scale.fleet` ran [the mix](../docs/performance/mix.md) on the layout of [the earlier run](figures/scale.md#900-million-files), without standbys or `kestrel check`: 36 cells, six for the directory, cell 0, eight API machines, three for stores and one for the load.
Each machine sampled its cores five times a second. Beside the load, further look-ups went through a known API machine to a known cell.
"Before" is `462698e7` on Python 3.11. "With lists" is `cdc7eaed` on Python 3.15, 20 minutes later, on the same machines and catalogue. It has lists for look-ups only, and no waves or packs.
Each is one run, and processors differ by up to a factor of two. **The big rule made no copy in either,** so both had less to do than the specification asks. [A likely cause](bugs/parts-follow-in-turn.md) was found later; other rules were refused or unanswered in those seconds.

## The table
| | Before | With lists |
|---|---|---|
| The job: five minutes of K = 100 | 300 s, for two thirds of its copies | 300 s |
| CPU that Kestrel and its catalogue used | 26,400 s | 24,100 s |
| **The limit:** the least CPU; on their 240 cores | 900 s; 3.8 s | The same |
| Times the limit: in CPU; in time | 29; 80 | 27; 80 |
| Starting: half, 90%, last of 54 machines | 38, 54, 76 s | Resumed |
| Loading the files: half, 90%, last of 37 machines | 712, 807, 902 s | Resumed |
| A look-up: typical; slowest 1% | 61 ms; never | 57 ms; 3.8 s |
| An upload | 2.0 s; never | 1.1 s; 4.1 s |
| A small rule | 4.0 s; never | 2.5 s; 7.3 s |
| A copy | 1.6; 9.9 s | 1.6; 7.2 s |
| A deletion | 2.9; 23 s | 3.1; 13 s |
| Calls that failed | 6.0% | 0.27% |

The limit is each kind of work times its floor, for one second: 10,000 look-ups at 56 µs, 2,300 uploads at 325 µs, and 1.7 s for the daemons. That is 3.0 cores.
Those floors were measured in isolation or estimated, for Python with one cell. They leave out PostgreSQL's work for the daemons, and all that cells add, so no real cluster reaches them. Disks and links are far from limiting: the benchmark's files are tiny.
The mix arrives at a fixed rate, so all machines end it together. Its tail is that of its requests.

| Share of all cores, in % | Computing | Kernel | Sending | On disk | Waiting for the host | Idle |
|---|---|---|---|---|---|---|
| Starting, up to the 90%: cells | 21 | 14 | 2 | 0 | 11 | 53 |
| Loading, up to the 90%: cells | 29 | 11 | 1 | 1 | 9 | 50 |
| Before: API | 51 | 12 | 2 | 0 | 10 | 25 |
| Before: cells | 21 | 14 | 3 | 3 | 15 | 45 |
| Before: directory | 16 | 19 | 3 | 3 | 24 | 35 |
| With lists: API | 41 | 13 | 3 | 0 | 13 | 31 |
| With lists: cells | 20 | 15 | 3 | 4 | 16 | 42 |
| With lists: directory | 17 | 20 | 3 | 4 | 18 | 39 |

"Sending" is the kernel's interrupts. The tunnels between the VMs took a further 4 to 5% of the cores, within the first two columns.

| Sessions at work in PostgreSQL, on average | Before | With lists | They wait for |
|---|---|---|---|
| A cell: all; waiting for their client; on a core | 18; 17.4; 0.3 | 6.5; 4.4; 0.6 | A busy API process, between the statements of a transaction |
| Cell 0, likewise | 23; 19.7; 0.3 | 11; 6.2; 0.5 | The same. Before, about eight of them were opening a connection |
| A directory cell: all; waiting for the WAL's lock | 29; 17.5 | 38; 25.5 | **One flush of the WAL after another,** since each answer, even to a read, commits |

## Why the last were last
| | |
|---|---|
| Starting | Slower machines. The last three lost 41 to 50% of their time to their hosts, and the median one 2% |
| Loading | The same: the last lost 41% and worked 1,494 s, the median 7% and 1,306 s. Up to the 90% the cells were half idle. We infer that they waited for the directory, whose machines were not sampled in this phase |
| Look-ups | **A cell whose disk stalled.** During the slowest 1%, the cell's machine waited for its disk 45% and 65% of the time, against 2% during the quicker half. Two cells of 36 had 58% of those look-ups in the first run, and three had 98% in the second. Time lost to hosts explains little of that tail. It shows in the typical look-up: 37 ms at an API machine that lost 3%, and 184 ms at one that lost 25% |

## What follows
1. **The API's machines are busy, so give them less to do.** A call costs far more here than with one cell, since each process talks to 43 of them in batches of about one. Lists and the interpreter together took the API and registrars from 36.5 to 30.6 cores, while far fewer calls failed. The cells' PostgreSQL stayed at 36 cores and some 39,000 transactions a second. Fewer readers for each cell must come next.
2. **The directory waits, so change how it is asked.** Its sessions queue for the WAL. With one reader for each machine or cell, one commit would fence many questions.
3. **The tail is one slow disk, so repeat its work elsewhere.** These cells had no standby to step out for. A look-up that asks the standby after 50 ms would hide such a disk.
4. **A slow API process makes more work.** A connection is dropped when its use is cancelled, and after a second's rest at a crowded server. A new one costs a handshake and six statements. In the first run a third of cell 0's sessions were doing that, and the cluster never recovered from its first seconds. We infer that this feeds the bad start. The second run started badly too, and caught up.

The fifth of [the earlier runs](nine-hundred-million.md#the-fifth-run) held all but the look-ups' limit with 4% of its time lost to hosts, and 730 ms of CPU for K = 1. These took 879 and 803. How much of that is the hosts' and how much is new code is not known.

## Mistakes
- We did not look at the machines' lost time before loading them, and so spent 235 core-hours on starved ones. Replacing the worst ten first would have cost under one.
- The second run waited three minutes for the first one's leftover work, and we gave the machines back without asking why the big rule had not begun.
