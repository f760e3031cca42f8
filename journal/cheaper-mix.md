# A tenth less CPU, and why not half

**Status:** seven small changes are built. The goals are missed: K = 250 on 32 cores, and 45% of 0.3's CPU at K = 60.
They gave K = 80 to 90 in short runs, and 77 to 95%. [Later runs](five-minutes.md) have more.

## Each change
Four variants ran side by side, on 8 cores each of an idle 32-core AMD EPYC VM, and changed cores between runs. One of the four was always `f742c52a`, which took 192 to 206 ms for K = 1.
All had the same load, which no longer collects garbage while it is timed.

```sh
python -m benchmarks.mix -k 24 --quick --files 30000 --lifetime 8 --duration 14 --accounts 2000 \
    --without big --without check --stores-folder /dev/shm --set processes.api=3
```

| Variant | CPU beside `f742c52a`, each run, % | Cost |
|---|---|---|
| `414598ba`, an earlier commit | -3, +2, -6 | |
| 1. A batch wakes 100 callers a turn, not 4 | -3, -3, -8 | Look-ups' p99 rose by 5 ms in the two quiet runs |
| 2. A marker look gathers for 40 ms | -2, 0, -4 | Uploads take up to 40 ms longer |
| 3. Batches pause for 300 ms, not 200 | -2, -1, -6 | Uploads take 0.2 s longer, and small rules 0.1 s |
| 1 to 3 | -5, -7, -10 | Look-ups' p99 rose by 10 to 15 ms |
| 1 to 7 | -9, -8, -12 | It rose by 0 to 8 ms |

About 3% is noise. So one cell has become no slower since `414598ba` by more than this can show, and change 2 alone is unproven.
The other four are too small to time apart in this way. These are the shares of the code that they shorten, in a profile from before them.

| Change | Share |
|---|---|
| 4. Tokens are assembled without PyJWT | `jwt.encode` was 4% of the API and the reaper, and 7% of the mover. Over a third of that is the signature, which stays |
| 5. A marker's listing is parsed once while its bytes stay the same | 2% of the API, 4% of the mover |
| 6. An upload's MD5 is read before its move, while its batch is together | 24 reads a second at K = 15, and a pause |
| 7. TLS records bypass the wrappers of `ssl.py` | Unknown. The profile books the loop's own reading there too |

## Where the rest goes
At K = 15 on a busy machine, by a CPU timer's samples, `perf` and `pg_stat_statements`:

| Part | Share | Within it |
|---|---|---|
| API | 39% | Requests and routes 38%, transactions 21%, checks of uploads 9%. By library, CPython 65% and the kernel 14% |
| PostgreSQL | 30% | 2,000 statements a second. A write has about 20 files or 2 rules, and a look-up's batch 9 names |
| Mover | 14% | Each copy's task 42%, transactions 18% |
| Reaper | 9% | Requests and their tokens 28%, transactions 20%, TLS handshakes 15% |
| Evaluator | 5% | |

No function of Kestrel's has over 2% of a process to itself, but for those that write to a socket. Counters were updated more often than files: 79,000 times against 70,000.

## Not built
- **The reaper's batch in one coroutine.** It was to be tried only if it could halve that daemon. But the reaper's and the worker's own frames are under a tenth of its samples,
  and the requests, handshakes and transactions would stay. It needs the requests of a stage in native code too.
- **Look-ups in processes of their own.** Their p99 is the first limit to fail, with a third of the cores idle. One connection carries both kinds of call, so this needs a second URL or a front.
- **Fewer writes of a file's row.** Each is a step that must commit before or after a request to a store, or the evaluator's. Only the evaluator's could be merged into others.

## Wrong guesses, and what is not known
- A sampler that goes by the wall clock gave asyncpg 21% of the API. On a crowded machine a process loses its core just as it writes to a socket. By CPU time it is about 5%.
- Side by side, and in short runs, a K costs more than the [150 ms measured before](timing-0.4.md). That run had two full API processes, whose batches are larger. Connections are also still being opened after 17 s.
- Why calls failed at K = 100 was not recorded.
