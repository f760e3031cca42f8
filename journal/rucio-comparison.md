# The one row in which Rucio was faster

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
