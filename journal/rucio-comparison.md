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
