# Fault runs

**Status:** a record of versions 0.1 to 0.4. [The manual](../../docs/performance.md) has the present figures.

[testing.md](../../docs/testing.md#the-fault-test) describes the test. [The journal](../fault-testing.md) has the bugs that it
found, and [the earlier runs](../fault-testing/runs.md).

## On separate machines

Three replicated cells with random births ran once on 18 VMs of 2 or 4 cores, by [these steps](../../docs/testing.md#on-separate-machines), with `--seed 40100 --seconds 600 -k 1 --wide` at `6b8f3056`.
Partitions, freezes, power losses and the destruction of a primary's machine came from outside the VMs. There were 725 faults and 189,687 calls.

**The run failed, with two reports on one upload.** No confirmed file and no acknowledged write was lost, and `kestrel check` found nothing.

- A client was given its path a second time, after its first write had landed on a bare mount point. The check forbids that, and it can still happen.
- That upload was then failed although its bytes were right, and they were deleted. Its client was told so. [The fix](../cells-on-separate-machines.md#the-two-reports) has not met faults on separate machines.

Faults overlap, so the run does not show that the service stays usable: **19% of the calls were never answered.** One rule ended 12 minutes after its lifetime.

## Planted bugs

These runs had network namespaces for machines, and the code of `3b1c7cc`. Each was made once.

| `--plant` | Run | Found, among others, as |
|---|---|---|
| `no_fence` | 90 s, with 4 cuts of the primary from its standbys | P2: 650 answers missed an acknowledged rule, and 1,535 times a file was missing |
| `unfenced_reads` | 110 s, with 5 faults of the kind `stale primary` | P2: 209 answers missed an acknowledged rule. P1: 182 listings of replicas that were not there |
| `no_witness` | 70 s, `--without catalogue --without stores`, with the next two | P4: 3 files lost |
| `reused_path` | The same | 136 paths written twice |
| `ok_too_early` | The same | P3: 2,763 times a file lacked a copy under a rule that said OK |
| `unpaid_uploads` | 60 s, without the same, with the next three | P7: 71 of 93 sets of uploads did not match their limit |
| `free_newcomers` | The same | P7: all 100 files that joined a full rule were copied |
| `orders_never_lapse` | The same | P4: 158 files lost |
| `silent_status` | The same | All 105 answers left out a lost file |
| None, but `--set audit.grace=1s` | 60 s, `--without catalogue` | P5: 10 dark files deleted too soon |

These five were planted together, at `1ac3519`, in 70 s with the proxy, the operator's stories and 16 bare mount points.

| `--plant` | Found, among others, as |
|---|---|
| `no_marker` | P1: 86 uploads were called available and were not at their store |
| `late_tries_land` | 86 late tries were carried out |
| `final_write_offs` | P4: none of 39 written-off files with good bytes came back |
| `no_downtimes` | 467 look-ups offered a store that was in downtime |
| `unanswered_labels` | 5 calls were never answered while others were |

## What a fault costs

```sh
python -m tests.faults run /tmp/timed --seed 3 --timed -k 20 --seconds 830 \
    --set processes.api=3 --set processes.mover=2 --set standin.sync=false
```

At K = 20 the test's users made 543 uploads and 957 copies a second. The run had network namespaces for machines, 24 cores of a
32-core AMD EPYC VM, Python 3.14 and commit `5cf4c9b`. Its 5.1 million calls showed no breach. Each figure is one fault, in seconds.
Killed processes restart at once, and other faults last 15 s. The test's client gives up a try after 4 s, its wait for a connection
included. A copy is late if it arrives more than 2 s after its upload was verified.

| Fault | No write acknowledged | Slowest call | No copy finished | A tenth of copies late until | Three nodes in step, after the fault's end |
|---|---|---|---|---|---|
| An API process or a daemon is killed or restarted (the worst of eight) | 0.1 | 0.3 | 0.1 | 0 | |
| An API process is paused | 0.1 | 4.2 | 0.1 | 0 | |
| An evaluator is paused | 0.1 | 0.2 | 0.1 | 0 | |
| A mover is paused | 0.0 | 0.3 | 0.1 | 3.6 | |
| A service machine dies | 0.1 | 0.3 | 0.1 | 3.6 | |
| It freezes | 0.3 | 4.4 | 0.5 | 3.6 | |
| Its clock is 2 h ahead | 0.0 | 0.3 | 2.4 | **20.6** | |
| It is cut off, just after that | 0.2 | 6.2 | 0.2 | **20.6** | |
| A store is killed | 0.1 | 1.2 | 0.1 | 0 | |
| The primary's Patroni or etcd is killed | 0.1 | 0.2 | 0.1 | 0 | 0.2 |
| Its PostgreSQL is killed | 1.6 | 2.1 | 1.5 | 0 | 5.3 |
| It is restarted | 1.8 | 2.2 | 1.5 | 0 | 0.2 |
| It is paused | 3.8 | 4.6 | 4.1 | 4.6 | 14.6 |
| The primary's machine dies | 1.8 | 2.3 | 2.3 | 0 | 12.0 |
| It freezes | 3.7 | 5.0 | 3.8 | 4.6 | 16.9 |
| It is cut off | 3.7 | 4.6 | 3.6 | 4.6 | 5.4 |
| It is deaf | 3.7 | 4.6 | 3.6 | 0 | 7.1 |
| It is mute | 3.7 | 4.5 | 4.0 | 0 | 11.2 |
| Its clock is 2 h ahead | 0.1 | 1.7 | 0.1 | 0 | 7.7 |
| It returns with an old disk | 1.9 | 2.5 | 1.8 | 0 | 4.5 |
| It returns with an empty disk | 2.5 | 3.2 | 2.4 | 3.5 | 5.6 |
| It loses power | 3.7 | 4.9 | 3.8 | 0 | 11.5 |
| It is destroyed and replaced | 3.7 | 4.5 | 3.7 | 4.5 | 6.5 |

The goals are 5 s when a process dies, and 10 s when the primary's machine dies or freezes. Both are met. The two rows in bold come from a
wrong clock that [no longer holds up copies](failover.md#machines-that-are-sick-but-alive). Catching up takes spare cores: [on eight busy ones](../failover/costs-on-eight-cores.md), copies stayed
late for up to 38 s. [failover.md](failover.md) has the catalogue's faults under a light load.

## Clients that give up

```sh
python -m benchmarks.impatience --seconds 30 [--pause api]
```

Ten clients with 100 connections each make 1,000 calls a second of one API process, and give up a try after 4 s. The Python was 3.11,
with OpenSSL 3.0, whose handshakes are dear. One run each.

| Paused for 8 s | Afterwards |
|---|---|
| The catalogue | Calls were refused meanwhile, and 374 timed out. All had been answered 6 s later |
| The API | All had been answered 14 s later |

After a pause of 16 s at 600 calls a second, about 700 a second were answered for the next 30 s, and 1,200 tries a second timed out (three runs).
