# The one row in which Rucio was faster

**Status:** Kestrel has since been ahead in every row. All three comparisons are of version 0.1.

Reaping 10,000 files at ten stores ran at 469 to 820 deletions a second, against Rucio's 2,556. The `.jsonl` files in
`rucio-comparison/` are those first runs, on an overloaded machine. Today's figures are in `docs/performance/rucio.md`.

We had blamed cold TLS handshakes for each store's 64 call slots, and thought that reusing connections had cured it. The
next run was worse, at 291 a second. Its reapers reached 438 MB, lost touch with the catalogue, and logged some 13,000
TLS errors.

Each line below is one run of `python -m benchmarks.peer many=10000`, on 8 cores of a shared 32-core AMD EPYC VM. Its
load fell meanwhile, which flatters the later lines.

| Change | Deletions/s | Machine's load |
|---|---|---|
| None | 291 | 57 |
| Downloads take one of 64 slots at their store | 1,354, 1,396 | 37, 27 |
| That, and a wait for a connection that leaves out our own CPU time | 1,608 | 25 |
| Slots, that wait, and a limit on one claim | 4,396 | under 25 |
| Slots and the limit on one claim (kept) | 3,721 | 13 |

1. **Witness reads had no bound.** A small witness is read, and reads took no slot because "their callers bound them".
   The reaper's bound is 1,000 files for each store that it deletes at, but all ten stores' witnesses were at one source.
   The pool lets a request open its own connection after 0.25 s, so thousands did. Downloads now have slots of their own,
   apart from short calls, so that a long read holds up no `DELETE`.
2. **One reaper took everything.** It used 5.0 s of CPU while two others stood idle, because a claim was limited for each
   store but not in total. Now one claim takes about 2,000 files, with stores taking turns. A smaller limit for each store
   would have shared the work too, but would slow the busiest store in the mix; we did not try it.

The third change lengthened the pool's 0.25 s by the CPU time that the process spent meanwhile, up to 2 s, since more
handshakes cannot help a process that is short of CPU. A reaper then had about 370 open files instead of 530 to 680. One
pair of runs on a noisy machine was too little for a change under every request, so we left it out. It is the next thing
to try, as this row still misses its goal of twice Rucio's rate.

## A miss that was not Kestrel's
`kestrel status` took 0.37 to 0.49 s against a goal of 0.25 s. The shell had `PYTHONDONTWRITEBYTECODE=1`, so every start
compiled its modules again. Unsetting it gave 0.24 s on the busy machine, with no change to the code.

## The second comparison
The first had given each system its own 8 cores, at different times. Run on the same cores, one after the other, Rucio was
about twice as fast as before on most rows (`rucio-second.jsonl`). So several ratios fell, although Kestrel had gained on
nearly every row (`kestrel-second.jsonl`), and some of that gain must be the machine's too. The rule on 10,000 files went
from 1,788 to 2,712 copies a second, and from 24 times Rucio to 16. We no longer trust a ratio across two sittings.

We had blamed the pauses between stages for all the small cases. [Shortening them](spells.md) went with small rules in half
the time and 100 expiries at 2.7 times the rate. It could not help 100 locks: the catalogue's statement log showed no pause
there, only round trips, about half of whose time at the server was planning. Making the locks in the acknowledging
transaction would save a commit, but an attach that is still uncommitted would be missed by both sides. Not built.

## Bytes a file: why nothing changed
The goal is 656 bytes compacted, and we have 858. From the row layouts we worked out what each small change would save:

| Change | Bytes | Its price |
|---|---|---|
| Index locks by file alone, so that PostgreSQL merges entries | 40 | SQL no longer refuses a duplicate lock |
| The same for the index of owners | 24 | Listing an account's files can no longer be paged |
| Eight columns in `replicas`, and no `read_at` that equals `verified_at` | 32 | Columns with two meanings |
| No free space in the pages of `replicas` | 17 | Fewer updates in place |
| Narrower store ids and checksums | 24 | A bound on store ids; checksums that read as negative |

All together leave about 720, which still misses. Only fewer rows for each file would do, as in the packed models of
[schema.md](schema.md), so we kept the guards and the readable columns. None of these was built.

## The third round: what the idle cores were waiting for
All trials were on 8 cores while other work kept the VM's load between 13 and 58. That doubles our CPU times, so we went by
traces of each process's CPU, the scheduler's counts and the catalogue's statement log, and by single times only as a check.

| Row | What the trace showed | Change | Effect |
|---|---|---|---|
| To OK | A copy keeps its slot while it waits 30 ms for its `begin` batch, and its place at the desk for up to 100 ms more. With 54 slots that caps a mover near 1,800 a second | A batch starts at 24 or 64 items, if other copies wait behind them | A lone mover is 90 to 95% busy. On a quiet machine it had been 62 to 67% |
| 100 rules to OK | Movers publish their loads at different moments. At the start of a burst one seemed idle, and 4, 3 and 3 stores became 5, 3 and 2 | A store moves only if two rounds agree | With the row above, 3.7 to 5.0 s became 2.8 to 3.8 s |
| Expiry | The last step slept 250 ms, in a pause that had grown during the copies before it | A lull ends the spell | From 90 to 130 ms after the last lock, to 10 to 20 |
| Expiry, and every hold | Reading 2,000 files cost 8.7 µs each in Python and 7.6 in PostgreSQL, for subqueries and arrays of records | One row of columns | 4.2 and 4.2 µs. Even at 10 files; one file costs PostgreSQL 20 µs more |
| Look-ups, 32 at once | Each batch waited for a lull, although all its callers were back | It starts when as many wait as ever did lately | 6,300 to 8,700 a second became 9,400 to 11,500 |
| Listing | With no outages their least file was NULL, which did not spare the probe for each replica. A subquery for each file cost twice one `= ANY` | Both mended, and stores judged once a turn | API 6.1 to 4.6 µs a file, without TLS |
| Reaping | A claim over ten stores never emptied half of one store's room, which was the only cue to claim again. Each reaper opened 330 connections | A cue on the total, claims of 1,000, and our own CPU time does not count as waiting for a connection | 118 connections; 4,200 to 4,600 a second became 4,800 to 5,200 |
| Dump | Spelling paths was half of the export. Dark files waited 0.3 s for a poll | DuckDB spells them; a wake-up | The catalogue's CPU fell from 5.9 to 3.1-3.8 s |
| All, when cold | asyncpg asked about types 172 times in one burst, for 1.1 s | One question for each connection | 37 times, 0.4 s |

Tried and dropped:
- **Hurrying every batch of 24.** It would give a mover that keeps up more transactions for nothing, so only copies with others behind them count.
- **A page of a listing as one JSON value.** It took Python from 1.9 to 0.5 µs a file, and the page from 4.0 to 5.0 ms: the work only moves to the
  one machine that we cannot add more of. Replicas as text or as arrays of numbers gained under 1 µs.
- **Two parsers for a dump.** 180 MB more, and no faster: the cores were full.
- **One timer for all who wait for a connection.** 2.4% of a saturated mover, and more wake-ups for a mover with distant stores.
- **No fence where there is no standby** would spare a lone look-up its `fdatasync`, a third of the catalogue's time. Not built: the comparison would then be of a
  system with a guard off.

**The instrument.** A fifth of the movers' and stand-ins' CPU once went to ext4's `recently_deleted`: with no journal, it steps over the inodes
that the previous run had freed. `chattr +T` on `TMPDIR` gives each run other block groups, and took that to under 1%.
The listing row times our client decoding 10,000 lines, which took it 47 to 116 ms, while Rucio's side only counts the lines. We kept
that row, and added one that is timed as Rucio's is.

**Bytes again.** As used, `dids` and its indexes take about 550 bytes a file against 300 compacted, since registering a file rewrites its row and
all its index entries. Updating in place would need half-empty pages, because a batch is inserted together and then registered together. Events take 330, and the emptied
table of tasks 150. Nothing was changed.

## The third comparison
`rucio-third.jsonl` and `kestrel-third.jsonl` are the runs behind today's page. A few seconds of a linter on one of the cores
overlapped Kestrel's first run, which was still its best in most rows.

We expected an idle machine to give our best figures. It gave worse ones than the second comparison, for both systems: Rucio's large
rule fell from 164 to 67 copies a second, and ours from 2,712 to 1,688. An hour earlier, on the same cores with the rest of the VM
busy, nearly the same code had made 3,097, for 1.2 ms of CPU a copy instead of 1.7 to 2.4. We take the cause to be the VM's host, but cannot see it from inside.
So that row went from missed to met with no absolute gain, and these comparisons do not show what the third round gained.
Only runs in turn can.

To learn how much Rucio varies within a sitting, we ran it and `1f7c9ed` in turn on a second, idle VM:

| Measurement | Rucio | Kestrel | Times better |
|---|---|---|---|
| Register 8,000 files, 1 client, files/s | 464 / 400 / 512 | 1,917 / 2,249 / 2,271 | 4.8 |
| The same, 8 clients | 2,578 / 2,317 / 2,541 | 8,664 / 7,947 / 4,703 | 3.1 |
| 10,000 into one dataset, 8 clients | 2,297 / 2,318 / 2,419 | 7,871 / 8,571 / 7,601 | 3.4 |
| Make 100 locks, locks/s | 361 / 452 / 424 | 2,799 / 3,994 / 4,009 | 9.4 |
| Make 10,000 locks, locks/s | 547 / 644 / 690 | 53,738 / 77,800 / 71,605 | 111 |
| One rule on 10,000 files to OK, copies/s | 60.6 / 71.0 / 74.4 | 1,800 / 1,965 / 2,085 | 28 |
| 100 rules of 100 files to OK, copies/s | 192 / 243 / 223 | 2,629 / 3,184 / 3,206 | 14.3 |
| 10-file rule, idle, median s | 6.2 / 5.6 / 6.2 | 0.077 / 0.069 / 0.075 | 83 |
| Behind 10,000 files, same store | 31.1 / 27.9 / 26.1 | 0.20 / 0.21 / 0.17 | 139 |
| Behind 10,000 files, other store | 31.1 / 27.9 / 25.8 | 0.24 / 0.25 / 0.15 | 117 |
| The same, in its own activity | 7.7 / 7.0 / 6.1 | 0.27 / 0.27 / 0.13 | 26 |
| Expire one rule of 10,000, locks/s | 392 / 471 / 481 | 53,293 / 60,123 / 56,297 | 120 |
| Expire 100 rules of 100, locks/s | 1,646 / 2,085 / 2,124 | 46,984 / 48,369 / 51,468 | 23 |
| Reap 10,000 at one store, deletions/s | 483 / 577 / 595 | 5,371 / 5,408 / 5,104 | 9.3 |
| Reap 10,000 at ten stores, deletions/s | 3,229 / 3,464 / 3,485 | 4,828 / 5,080 / 5,116 | 1.5 |
| Look up one file, 32 at once, calls/s | 226 / 259 / 237 | 11,713 / 14,029 / 13,764 | 58 |
| Look up one file, one at a time, calls/s | 26.3 / 27.3 / 26.3 | 1,018 / 1,161 / 1,048 | 40 |
| List 10,000 files with replicas, median s | 5.6 / 5.6 / 5.9 | 0.16 / 0.14 / 0.18 | 35 |
| The same, not decoded by the client | 5.6 / 5.6 / 5.9 | 0.15 / 0.14 / 0.14 | 39 |
| Check a dump of 2 million lines, s | 13.2 / 13.3 / 13.5 | 3.6 / 3.6 / 3.4 | 3.7 |
| Bytes a file with two replicas and two locks | 2,768 / 2,770 / 2,782 | 1,316 / 1,321 / 1,341 | 2.1 |
| The same, compacted | 1,970 / 1,970 / 1,970 | 858 / 858 / 858 | 2.3 |
| The same, whole database | 4,872 / 4,934 / 4,933 | 1,890 / 1,898 / 1,913 | 2.6 |
| `rucio whoami` and `kestrel status`, median s | 0.61 / 0.52 / 0.46 | 0.13 / 0.12 / 0.14 | 4.1 |

The stores' logs there show what is left of the idle cores. With 100 rules, the first half second makes 320 to 700 copies, and a half
second at full speed about 2,000: rules are still arriving, and windows and slots start small. With one rule the rate is level within half a second.
One mover holds that store, and in the runs on the first VM the movers used 0.94 cores.

Looked at and left:
- **1,000 copies in flight at a store**, as in the mix: 3,811 copies a second for 100 rules against 3,642, one run each on shared cores. The cap is not the limit.
- **Profiles of the mover, the reapers and the stand-ins** are flat. Past the event loop, socket writes and the database driver, no line has over about 3%.

## Versions 0.1 and 0.4
[The manual](../docs/performance/rucio.md) now has 0.4. Beside Rucio, registering with 8 clients fell from 2.6 times to 1.2, and with one from 5.1 to 2.9. We have not profiled that.
Three partial runs of 0.4 on another VM, without Rucio, registered 2,512, 3,136 and 2,953 files a second with 8 clients, and deleted 3,733, 4,096 and 3,843 at ten stores. One on a third VM deleted 4,804.

This was the manual's table for 0.1 (`7e1c297`), on Python 3.14.8, with the goals of that time. The two systems took turns on the same 8 cores.

| Measurement | Rucio | Kestrel's three runs | Times better | Goal | |
|---|---|---|---|---|---|
| Register 8,000 files, 1 client, files/s | 493 | 2,505 / 2,177 / 2,546 | 5.1 | 2 | met |
| The same, 8 clients | 3,171 | 10,702 / 7,254 / 8,246 | 2.6 | 2 | met |
| 10,000 into one dataset, 8 clients | 2,383 | 8,916 / 7,452 / 6,560 | 3.1 | 2 | met |
| Make 100 locks, locks/s | 341 | 2,305 / 2,307 / 2,523 | 6.8 | 50 | **missed** |
| Make 10,000 locks, locks/s | 875 | 62,810 / 62,995 / 63,010 | 72 | 50 | met |
| One rule on 10,000 files to OK, copies/s | 66.9 | 2,221 / 1,688 / 1,649 | 25 | 20 | met |
| 100 rules of 100 files to OK, copies/s | 236 | 3,572 / 2,651 / 3,109 | 13.2 | 20 | **missed** |
| 10-file rule, idle, median s | 6.0 | 0.072 / 0.097 / 0.078 | 76 | 20 | met |
| Behind 10,000 files, same store | 34.1 | 0.23 / 0.29 / 0.28 | 124 | 20 | met |
| Behind 10,000 files, other store | 34.1 | 0.21 / 0.33 / 0.28 | 121 | 20 | met |
| The same, in its own activity | 41.8 | 0.26 / 0.38 / 0.33 | 128 | 20 | met |
| Expire one rule of 10,000, locks/s | 518 | 55,411 / 49,204 / 63,128 | 107 | 50 | met |
| Expire 100 rules of 100, locks/s | 2,071 | 62,099 / 41,753 / 54,171 | 26 | 50 | **missed** |
| Reap 10,000 at one store, deletions/s | 676 | 5,073 / 4,548 / 5,677 | 7.5 | 2 | met |
| Reap 10,000 at ten stores, deletions/s | 3,491 | 6,822 / 4,866 / 5,757 | 1.6 | 2 | **missed** |
| Look up one file, 32 at once, calls/s | 243 | 14,101 / 10,740 / 10,053 | 44 | 50 | **missed** |
| Look up one file, one at a time, calls/s | 21.6 | 1,113 / 1,003 / 957 | 46 | 50 | **missed** |
| List 10,000 files with replicas, median s | 4.3 | 0.18 / 0.24 / 0.13 | 24 | 50 | **missed** |
| The same, not decoded by the client | 4.3 | 0.18 / 0.18 / 0.18 | 24 | 50 | **missed** |
| Check a dump of 2 million lines, s | 17.8 | 3.8 / 3.6 / 3.7 | 4.8 | 5 | **missed** |
| Bytes a file with two replicas and two locks | 2,779 | 1,313 / 1,331 / 1,318 | 2.1 | 3 | **missed** |
| The same, compacted | 1,970 | 858 / 858 / 858 | 2.3 | 3 | **missed** |
| The same, whole database | 4,933 | 1,892 / 1,929 / 1,897 | 2.6 | 3 | **missed** |
| `rucio whoami` and `kestrel status`, median s | 0.58 | 0.20 / 0.19 / 0.17 | 3.1 | 0.25 s | met |

| Row | Cause |
|---|---|
| 100 locks | The goal is 6 ms, and it takes 40 to 43: two durable commits, a wake-up, a poll and some 25 statements. Each is planned afresh, since the benchmark has just run `ANALYZE` |
| 100 rules to OK | The goal is 2.1 s. A real, verified copy costs 1.5 to 2.1 ms of CPU, two fifths of it at the stand-ins, so even 8 full cores would need 1.8 to 2.6 s. Five or six are busy on average, partly because new links start slowly |
| Expiry of 100 rules | The goal is 0.1 s. It takes 1.0 to 1.4 s of CPU, over half of it in the catalogue, as each file is held and read |
| Reaping at ten stores | Each deletion reads a witness and deletes a real file, for 0.7 to 1.0 ms of CPU. Rucio has ten reapers that touch no storage |
| Look-ups | Each has TLS and a fence. At 32 at once a call costs 0.4 to 0.5 ms of CPU, and one run of three met the goal. One at a time, a fence is shared with no other call |
| Listing | The goal allows 9 µs a file. One API process spends 13 to 28 on each, while the catalogue spends 9 to 17 on the next page |
| Dump | The goal is 3.6 s. The comparison ends after 2.7 s, and asking the store about the findings takes 1 s more. That, and reading 2 million replicas out of the catalogue, are timed only for Kestrel |
| Bytes | In version 0.1 a file was six rows and nine index entries, whose fixed costs outweighed their data. Version 0.2 [packs them](one-row.md) |
