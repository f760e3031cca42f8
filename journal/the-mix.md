# Following the bottleneck of the daily mix

**Status:** this is how version 0.1 reached its K. [timing-0.2.md](timing-0.2.md) has the runs of version 0.2.

Tag `first-working` is commit d6e0b96: the first on which `make demo` passed in a fresh clone. At K = 100 on an idle
32-core AMD EPYC VM (Python 3.14, 20 measured seconds, 600,000 files, three runs) it made 1,300 to 1,950 of the 3,140
copies a second that were due, no small rule was OK in time, and a copy cost 10.9 to 14.9 ms of CPU. All 32 cores were
busy, 9 of them in PostgreSQL. We had estimated 25 cores for the whole load.

Profiles were taken at K = 20 to 40 on a machine that was busy with other work, so their shares mean more than their
times. The effect of each round was then measured at K = 100 on the idle machine, the two commits in turn.

| After | Catalogue, cores | CPU a copy, ms | Copies a second | Look-ups within 50 ms |
|---|---|---|---|---|
| `first-working` | 8.9, 9.3, 9.1 | 14.9, 10.9, 11.9 | 1,300, 1,950, 1,820 | 0, 10, 43% |
| Round 1 | 8.0, 8.0, 7.9 | 9.1, 6.7, 6.6 | 2,330, 3,040, 3,080 | 30, 18, 35% |
| Round 2 | 5.6, 5.6, 5.6 | 7.0, 5.7, 6.6 | 2,380, 3,050, 2,680 | 56, 71, 64% |
| Round 2 with niceness | 5.5, 5.4, 5.4 | 7.2, 6.8, 6.0 | 2,390, 2,520, 2,850 | 95, 98, 97% |

Round 2 also ran fewer processes, and a slightly longer warm-up with 2,960 copies due.

## Round 1: the cost is in the statements, not the rows
At K = 40 the catalogue ran 10,900 statements a second, and an upload's transaction had six files in it. Merging calls
works per process, so the processes that we added for K made every batch smaller.

- **Writes travel as one statement** (`Tx.defer`). Finishing an upload went from ten round trips to five. With a longer
  wait for company, statements fell to 6,100 a second.
- **The quota read** touched 590 buffers a call: 30 stores times the shards of each counter, for the busiest accounts.
  An account whose limits all cover the whole grid now reads one total: 190 buffers. Accounts with limits on single
  stores still pay the old price, and the mix has none. We rejected caching the reading, since a refusal must reflect
  what was just acknowledged.
- **Signatures** were 12% of a stand-in's time. Copies and deletions that start in the same turn of the loop now share a
  token: 2%. The driver's own benchmark showed no gain, because it starts one copy at a time.
- **Handshakes** were 29% of a reaper's time, since each burst opened a connection for every request. A request now
  waits briefly for a connection to come free: 16% in the same early seconds.

## Round 2: work that no statement shows
The statements' own times added up to far less than PostgreSQL's CPU. We had looked only at `pg_stat_statements`.

- **Planning again.** We had set autovacuum to wake every second, for the queues' sake. Each vacuum or analysis of a table
  invalidates every backend's plans on it. At K = 20, planning took 225 ms a second and autovacuum 0.34 cores. Waking
  every 5 s, with a higher threshold for analysis, made that 93 ms and 0.09.
- **`NOTIFY`** was kept out of commits and limited to 50 a second for each process. But each one wakes every listening
  backend, whatever the channel, and there were 40 senders. Senders and daemon loops now slow down while the calls for
  more never cease (`Rest`), and are as quick as before when idle. This was not measured apart from the round.
- **Medium rules** of 200 to 2,000 files were queued as bulk, behind the giant. They are ordinary work now.

## Who gets the cores
With the machine nearly full, look-ups waited behind work that nobody was waiting for. Niceness 5 for every daemon and
stand-in brought them from 56-71% to 95-98% within 50 ms. It also starved the mover of the busiest store, so movers and
evaluators keep their priority. Each program has a session of its own, and Linux shares time between sessions first, so
the session's niceness has to be set too.

## Other wrong guesses
- **Sparing every replica while any copy is unfinished** looked like the safe reading of "spare a usable source". One
  rule to the hung store then held back the deletions of its files at every healthy store. Now only a source that the
  copy needs is spared.
- **The interpreter matters.** The first runs used a CPython 3.11 built without optimisation. On it, one load process
  could not send K = 20; on conda-forge's 3.14 it needed half a core.

## After two rounds: no K at all
Four five-minute runs with 23 million files all missed.

| K | Look-ups, p99 | Also |
|---|---|---|
| 60 | 56 ms | About 20 ms, but for two slow spells. A third of the machine was idle |
| 80 | 75 ms | Other tests ran beside it |
| 80 | 93 ms | A stand-in accepted no connection for most of a minute, and there were six [reports of P4](reports-of-p4.md) |
| 100 | 191 ms | 29 cores busy: 7.3 each for the catalogue and the API, 6.6 for the stand-ins. The load itself lagged by 106 ms |

## Round 3: fewer transactions, and an instrument that gets its share
- **The API** moved to a leaner server, and a look-up carries its fence ([api-hot-path.md](api-hot-path.md)). That allowed 8
  processes for 13, and every batch grew by as much.
- **Finishing an upload** first read its file in a batch that waited at most 50 ms, and the writes that followed came in the
  same small groups. That read now waits 200 ms, as the writes do.
- **A large batch's callers resume twelve at a time**, so that look-ups get in between. Its effect was not measured apart.
- **The load's processes shared one session**, and so one share of the cores, while each of 250 backends had its own. On a busy
  machine the instrument starved first, and its lag was counted as the look-ups' delay. Each has its own session now.
- **The bulk load ends with a checkpoint.** We suspect that writing out its 20 GB caused the slow spells. They have not come
  back, but nothing else was held still, so that is not proven.
- **Connections to a store grow slowly:** a request waits 30 ms for a busy one, and [the mover](scheduling.md) opens a store's slots
  gradually. No stand-in has stalled since. The big rule gives way by itself, so its window needs no setting.

The commit before the round and one from its middle, in turn at K = 100 for 30 s:

| | API, cores | Catalogue | Look-ups within 50 ms | Small rules in time |
|---|---|---|---|---|
| `d6c4478` | 7.9, 7.7, 7.5 | 5.4, 5.7, 5.7 | 14, 75, 78% | 0, 13, 100% |
| `4655e8d` | 5.3, 5.3, 5.3 | 4.7, 4.6, 4.7 | 98.8, 99.7, 99.0% | 100% |

The first run of `d6c4478` was spoilt by the VM's host. From this table we expected K = 100 to be a close call, and planned huge
pages and further tuning. Then the same work, on our own VM once all else had stopped, took 4.3 cores for the API and held with a
p99 of 16 ms, and K = 140 held too. So the step from 191 to 16 ms overstates the round: the table is the fair comparison, and the
rest is probably the host. Near a full machine, a fifth less CPU is worth several times that in delay.

We also lost time by measuring on a machine at a load of 60 to 110. Two clusters side by side gave usable ratios of CPU,
and no usable delay.

## The host again
K = 100 and 140 had each held a full run at `ee0cb95` and `b155fed`. We repeated that for the last code, on one VM in one morning.

| Hour | Commit | K | Loading | Cores: Kestrel and catalogue; stand-ins | Copies a second | Look-ups' p99 | Conditions missed, of 14 |
|---|---|---|---|---|---|---|---|
| 0 | `5cf4c9b` | 140 | 110 s | 13.8; 6.3 | 7,513 | 17 ms | 0 |
| 2 | `1d31bee` | 180 | 138 s | 20.7; 7.1 | 3,626 | 339 ms | 10 |
| 2 | `1d31bee` | 140 | 136 s | 20.0; 7.6 | 4,239 | 171 ms | 10 |
| 2 | `1d31bee` | 100 | 163 s, beside the last run's check | 17.9; 7.7 | 3,445 | 93 ms | 3 |

That looked like a regression, and revocation polls had just been fenced. So the two commits ran in turn on another VM, at K = 100 for 25 s:

| | Cores: API | Catalogue | Stand-ins | Look-ups' p99 | The VM's cores waited for the host's |
|---|---|---|---|---|---|
| `5cf4c9b` | 5.6, 5.8, 5.8 | 4.6, 4.6, 4.5 | 7.4, 7.2, 7.2 | 203, 66, 48 ms | 148, 34, 26 s |
| `b7d4db9`, with the package of `1d31bee` | 5.7, 5.8, 5.7 | 4.6, 4.7, 4.4 | 7.1, 7.1, 7.0 | 53, 72, 710 ms | 20, 23, 198 s |

The cost is the same, and the worst delays come with the host's. The stand-ins took more cores for 3,400 copies a second than they had
for 7,500. Rucio was slower in those hours too. We did not run the older commit again on the first VM, which would have been the better control.

After the daemons' reads [were fenced](fencing-the-daemons.md), the first VM was slower still at `6097c7e`. Loading took 177 and 162 s. K = 100 missed
8 conditions, and K = 140 missed 9. The latter's 53 reports of P4 were all [cleared by their records](reports-of-p4.md). `kestrel check` took 152 s,
against 51 s at hour 0. That VM's kernel had reclaimed 154 million pages of cache since its start, and read 112 million back, with memory to spare, which may be the cause.

So we ran full five-minute runs in turn on another VM, at K = 100 with 5 million files:

| | Held | Look-ups' p99 | CPU a copy | The VM's cores waited for the host's |
|---|---|---|---|---|
| `5cf4c9b` | yes, no, yes | 45, 55, 35 ms | 4.4, 4.7, 4.1 ms | 12, 21, 8 s |
| `6097c7e` | yes, no, yes | 37, 55, 39 ms | 4.2, 4.5, 4.4 ms | 3, 49, 10 s |

The fences cost nothing that shows. The headline went back from 140 to 100, since that is what can be repeated.

## What is left
- **CPU.** At K = 140 the API and the catalogue take 5 cores each. An upload with all that follows costs 3.1 ms, and a bulk copy
  0.2 ms, so the cost is in the small transactions. Rules arrive too seldom at each process to share one.
- **Holds formed convoys, and nothing slowed uploads when copies fell behind.** [overload.md](overload.md) takes those up.

## The figures published with version 0.1

```sh
make bench PYTHON=python3.14 ARGS="-k 100 --files 2000000 --without check --stores-folder /dev/shm"
```

**K = 100 is at the edge of what one 32-core VM sustains: it held in two runs of three.** Each column is one run of
[the mix](../docs/performance/mix.md) at `6097c7e`: five measured minutes on an otherwise idle AMD EPYC VM with 125 GB of memory and
Python 3.14. The stand-ins and the load ran on the same machine, and the stores' files were in memory. The benchmark starts 8 API
processes, 3 evaluators, 5 movers and 4 reapers, gives PostgreSQL 32 GB, and lets a store have 1,000 copies in flight. All other
settings are the defaults.

| | Limit | Run 1 | Run 2 | Run 3 | Another VM, `--files 20000000` |
|---|---|---|---|---|---|
| Files in the catalogue | | 5 million | 5 million | 5 million | 23 million |
| Look-ups, p99 | 50 ms | 37 ms | **55 ms** | 39 ms | **190 ms** |
| Small rules OK, p99 | 5 s | 0.85 s | 1.7 s | 0.96 s | **7.5 s** |
| Uploads available, p99 | 2 s | 0.42 s | 0.72 s | 0.47 s | **5.3 s** |
| Sending of the load, p99 of its lag | 50 ms | 6 ms | 14 ms | 7 ms | **85 ms** |
| Calls that failed, of 4.9 million | 0.1% | 0 | 816 | 16 | **5,071** |
| Oldest unfinished copy, deletion | 30 s | 0.3, 1.3 s | **45**, 1.3 s | 2.7, 4.7 s | **228, 69 s** |
| Copies a second: the mix's + the big rule's | a tenth more | 2,974 + 698 | 2,972 + 567 | 2,973 + 630 | 2,979 + **266** |
| Breaches at the stores | 0 | 0 | 0 | 0 | 0 |
| `kestrel check` | nothing | not run | not run | not run | nothing |
| CPU a copy, of Kestrel and its catalogue | | 4.2 ms | 4.5 ms | 4.4 ms | 5.6 ms |

In run 1 the API took 5.6 cores, the movers and reapers 4.5, the catalogue 4.6 and the stand-ins 7.3. The cores end it.

**The VM's speed varies by more than the code's.** The VM of the last column once held K = 140 with 23 million files, at `5cf4c9b`,
with look-ups' p99 at 17 ms and 1.8 ms of CPU a copy. That has not been repeated. Run in turn with runs 1 to 3, `5cf4c9b` also held
K = 100 twice in three, at 4.1 to 4.7 ms a copy. [The host again](#the-host-again) has all these runs.
