# Following the bottleneck of the daily mix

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

## What is left
The full-length runs are in [the performance page](../docs/performance.md).

- **CPU.** At K = 100 the catalogue and the API take 7.3 cores each, and the stand-ins 6.6. About a fifth less would
  leave look-ups room. Not tried: a look-up and its fence in one statement, and a leaner HTTP server for the API.
- **Look-ups miss their limit even at K = 60,** with a third of the machine idle, so CPU is not the only cause. We had
  expected that run to hold easily. Its slow spells have not been traced; every look-up waits for a commit, so the
  catalogue's disk is the first suspect.
- **Holds form convoys.** A batch waits for one file while it holds the lower ids. At K = 90, transactions waited for
  holds for 5.6 s in each second, and across machines that is where the cluster collapsed. The reaper could skip held
  files instead of waiting. Not tried.
- **A stand-in stalled** in the second run at K = 80. A rule of 800 files had just been sent to one of its stores, and it
  then accepted no connection for most of a minute. We suspect the handshakes of up to 1,000 copies and 250 calls at once, on a
  process with a low priority. All three runs at K = 80 and 100 had a slow spell between 180 and 240 s, which the seeded traffic or the
  catalogue's upkeep could also explain.
- **Six reports of P4** came from that rule and store. Each copy landed, and was deleted 6.2 to 6.5 s later; the rule
  never turned OK. The leftover of a failed attempt is deleted after 6 s, so these look like copies whose check timed
  out and which were never listed. The benchmark cannot tell those from locked replicas when no later copy arrives. The
  catalogue's history showed no deletion of an unwanted replica under a live rule in those two minutes, but it was
  gone before the six files' own events were read. So this is likely, and not proven.
