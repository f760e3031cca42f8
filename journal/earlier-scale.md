# Earlier figures from separate machines

[The manual](figures/scale.md) has the latest. Each figure here is one run, on VMs whose traffic goes through tunnels, and whose speeds differ by up to a factor of two.

## The first runs with 900 million files

They had the manual's layout but for the API's machines, and `transfer.bulk_window=16`.

| API machines | Measured | Copies a second: the mix's + the big rule's | p99: small rules | uploads | Look-ups: median, p99 | Failed calls | Conditions missed |
|---|---|---|---|---|---|---|---|
| 4 | 60 s | 3,170 + 2,687 | 2.4 s | 1.1 s | 34, 101 ms | None | Look-ups |
| 12 | 300 s | 3,082 + 2,632 | 3.7 s | 1.7 s | 23, 108 ms | 0.014% | Look-ups. Some copies and repairs, the oldest from the run's first seconds, were never seen done |
| 6 | 120 s | 2,038 + 0 | Never | Never | 27 ms, never | 12% | Nearly all. One API machine lost 45% of its time to its host |

The first two are of `3a1ca39f`. The third is of `e33dc983`, with a window of 5, 300 spare connections and a failover. [Two faults](nine-hundred-million.md#what-broke) that these runs had were mended afterwards.

- **Look-ups hardly share batches.** Each API machine reads each of 42 cells by itself. Four machines used 20 cores, and twelve used 41. Most cells' machines were a third busy under the four.
- **The VMs waited for their hosts,** for 15 cores in all when that was measured. How much of the look-ups' tail is theirs is not known.
- **`kestrel check` has not run at this size.**

**A failover stopped cell 1 for 3.2 and 3.3 s,** in two runs that killed everything on its primary's machine. That cell took births. Neither run had the whole load: one is the third above, and in the other no store accepted Kestrel's tokens.
That one still had 10,000 look-ups a second and the uploads' first calls. Its look-ups' p99 was 2.9 s in the ten seconds of the kill and 192 ms in that minute, and 4 of 600,000 failed.

## One cell

These runs are of version 0.1, with Python 3.14, and [the journal](thousand-stores.md) has each one's output and commit. The machines have 8 cores but for some of the stores'. Round trips to the stores take 20, 100 or 200 ms.

**On version 0.1, K = 100 holds, and the goal of 300 is missed.** The catalogue has three machines and 4 million files. The 30 stores share three or five
machines, and have `max_inbound` and `max_outbound` of 4,000. The runs are as long and as large as [the mix](../docs/performance/mix.md) specifies. Round trips in
the data centre took 0.7 to 1.6 ms. No run broke a promise.

| Machines for API and daemons | API processes, movers | Huge pages | K | Copies a second: the mix's + the big rule's | p99: small rules | uploads | Look-ups: median, p99 | The primary's machine is busy | Conditions missed |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 3, 2 | No | **35** | 1,041 + 2,081 | 2.1 s | 0.69 s | 14, 25 ms | 34% | None |
| 3 | 9, 3 | Yes | **100** | 2,990 + 353 | 2.4 s | 0.94 s | 21, 45 ms | 64% | None, narrowly |
| 4 | 8, 4 | No | **80** | 2,374 + 1,387 | 1.7 s | 0.70 s | 14, 28 ms | 58% | None |
| 4 | 8, 4 | Yes | **100** | 2,995 + 725 | 1.8 s | 0.81 s | 19, 40 ms | 67% | None |
| 4 | 12, 4 | Yes | 110 | 3,342 + 324 | 2.2 s | 0.88 s | 19, 46 ms | 66% | The big rule added 8% |
| 4 | 8, 4 | Yes | 120 | 3,610 + 352 | 2.1 s | 0.91 s | 24, 56 ms | 74% | Look-ups; the big rule added 8% |
| 4 | 12, 4 | No | 120 | 3,525 + 463 | 3.5 s | Never | 21, 47 ms | 77% | 0.35% of calls failed, so uploads and the busiest account's rules too |

No higher K was tried with one machine or with three. One shorter run missed on look-ups at a much lower K, because of
[stalls whose cause is not known](thousand-stores.md#the-32-ms-look-up-was-the-machines).

**The curve ends at about 4,000 copies a second, at the 8-core primary.** A fourth machine gave the big rule room, and did not carry K = 110.
Past the limit the big rule gives way first. Then Kestrel refuses new work, and keeps up with what it accepts.

**Keep round trips in the data centre near 1 ms.** A look-up takes about 7 ms and three of them: to the API, the primary and the standby. With round trips
of 2 to 4 ms, on slower VMs, [no full run met every condition](thousand-stores.md#runs-on-the-slower-vms).

PostgreSQL uses huge pages if `vm.nr_hugepages` covers its buffers; these runs had 3,500 for a `catalogue.memory` of 12 GiB. They cut the primary's
page tables from 1.4 GB to 48 MB. Their effect on K was not measured apart.

The primary's work follows the number of transactions more than of files, and each process fills its own batches. So add
processes only when those that run are busy. For a distant store that takes more than about 600 copies a second, raise its
`max_inbound`.

### Version 0.2

These are single runs of 60 s with 1.3 million files, so their K does not count. They had 15 to 18 VMs of 8 cores, and round trips of 2 to 3 ms in the
data centre, so they cannot be compared with the table above. The first two are of `3bbe920`, and the rest of `85bff00`.

| K | The primary's cores | Look-ups: median, p99 | Missed |
|---|---|---|---|
| 50 | 3.1 | 18, 35 ms | Nothing |
| 100 | 4.9 | 28, 68 ms | Look-ups |
| 120 | 5.3 | 35, 76 ms | Look-ups |
| 150 | 6.3 | 84, 295 ms | Look-ups, small rules, uploads and copies; a tenth of the calls failed |
| 200, without huge pages | 6.6 | 96 to 116, 378 to 466 ms in two runs | Nearly everything |

## On 1,000 machines

This is of version 0.1, on the slower VMs with the longer round trips. There were 993 stores, each on a machine of its own with a link of 100 Mbit/s. The four busiest had 2 or 4 cores, and the rest
one. Three machines had the catalogue, three had 9 API processes and 6 movers, and one sent the load. The network delays the
first packet between two machines that have not spoken for half a minute.

The mix ran at K = 20 for 300 s, on 2 million files, half of them under the big rule (`--shape stores=993 --shape k=20
--shape big=1000000 --in-flight 1000 --idle 20 --storm 200 --failover 215`). In the storm, one account asks for 100 files at each of
992 stores at once. Fifteen seconds later everything on the primary's machine is killed, for 30 s.

| | |
|---|---|
| Promises, and `kestrel check` | No breach; 384,530 files read back, and 157,849 listings traced to the stores' logs |
| Copies a second | 629, as were due, + the big rule's 344. None of the mix's was over 30 s old at the end |
| p99 in the 150 s before the storm | Small rules 2.6 s, uploads 1.3 s, **look-ups 55 ms** |
| p99 in the last 80 s | 2.5 s, 1.2 s, 47 ms |
| The storm | Half its rules were OK in 46 s, and all in 64 s, across the failover |
| The failover | The slowest look-up took 9.0 s |
| **Failed calls** | 4,799 of 1,007,092. Four fifths were other accounts' calls, refused for the storm's backlog |
| Idle, on all machines together | 1.7 cores: the 999 supervisors 0.75, PostgreSQL 0.3, etcd and Patroni 0.3, the API and daemons 0.4 |
| The largest process | A reaper, with 2,468 open files and 266 MB |

The storm and the failover make the run as a whole miss the limits on delays and failed calls, and on the load's punctuality.

That run predates the rule that a backlog at the movers slows only its own account. With that rule, and the 993 stores on three machines, no call was
refused, and 114 of 338,000 failed. Other accounts' small rules had a p99 of 10 to 17 s for 30 s, from the storm's start until after the failover.

A process keeps two idle connections to a store for a minute, and any others for 5 to 10 s. A mover keeps figures only for links
that were used in the last five minutes, and for at most 20,000 idle ones.
