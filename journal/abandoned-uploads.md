# Abandoned uploads at a throttled stand-in

**Status:** fixed in the stand-in. [The manual](../docs/stand-ins.md) says how it now treats an upload whose client has hung up.

A fault run at K = 3 (seed 63007) missed its census by 13 rules and 2 deletions. One store's link of 2 MB/s stayed full for
6.5 minutes after the load. We first put that down to too much load, and left it. It was a fault in the stand-in.

## What the record shows

The test's users give up a PUT after 4 s, and try four times. They offered that store 2,722 MB in 688 s, and 18 of their 1,675 large
PUTs were answered. It took in 1,343 MB of unanswered uploads, against 125 MB of answered ones and 249 MB of copies.

| Suspect | Finding |
|---|---|
| The mover could have taken another source | No. The full link was the destination's. All 13 rules named that store, and lacked one or two files. |
| The reaper could have taken another witness | No. Each file's only other copy was at that store. A large witness is read by a copy within its store, over the same link. |
| Kestrel's client multiplies the traffic | It was not in the run. It gives up only after 30 s with no byte moving, and tries three times. |
| The stand-in reserves link time ahead | Only one piece, of 5 ms, for each transfer. |
| The stand-in charges for bytes that a real link would never carry | Yes. Its throttle sits behind the socket's and the server's buffers, which take in a whole upload at once. |

The record also shows a path being sent up to 71 DELETEs, where one file had many leftovers at one store. Each leftover has a task,
and each task works through them all. That moves no bytes, and was left.

## What a real link does

[`load.py`](abandoned-uploads/load.py) has such users offer a store about the link's rate for 180 s, and then uploads 1.5 MB patiently.
For the truth, the stand-in's throttle was off and the kernel shaped the link, with packets of 1,500 bytes, a queue of 200 and no
added delay. One run each.

| Link of 2 MB/s | The 1.5 MB took | Abandoned bytes that reached the store | The last of them, after the load |
|---|---|---|---|
| The kernel's, with BBR | 27 s | 310 of 1,143 MB | 28 s |
| The kernel's, with Reno | 26 s | 340 of 1,145 MB | 26 s |
| The stand-in's, before | 374 s | 1,088 of 1,106 MB | 384 s |
| **The stand-in's, now** | 30 s | 1,140 of 1,140 MB | 414 s |

We had guessed that a real link is free as soon as its clients give up. It is not: asyncio goes on sending for up to 30 s after a
TLS connection is closed. So a real link collapses under these users too, and after 40 s of load the two differed little (27 s and 35 s).
But a real link's backlog is bounded, and the stand-in's grew for as long as the load lasted.

## Options

| Option | Why not, or why |
|---|---|
| Drop the rest when the client hangs up | Kinder than real storage twice over: no late write, and no 30 s of contention |
| Let the rest land at once, uncharged | The link would exceed its rate, and no write would be very late |
| Shrink the buffers, so that bytes wait at the client | The sender's buffer is not ours to set, and a small window would cap distant links. Not tried. |
| **An equal share for 30 s after the hang-up, then one share among all such uploads** | As crowded as the real link, and every write that could land before still does |

A client that vanishes without closing its connection is not noticed. What it had in the buffers is carried as before, once.

## The same seed afterwards

Seed 63007 was run once at `f612546`, with the same options, in namespaces on 8 busy cores. It was not run there before the change.
After 400 faults and 793,000 calls, all 5,001 rules were OK and all 31,879 spare copies had gone. **It still failed, for two other reasons:**

- One look-up missed an upload that had been condemned as missing and was recovered 2 s later. That fits a store's brief loss of its
  mount, which was fixed afterwards.
- Two deletions had no event. Their reaper was restarted just after the DELETEs. Its successor waited for a witness that had been
  verified while the catalogue's clock was two hours ahead, so their rows were still `deleting`.

## Syncing before each checksum

With `standin.sync` on, a stand-in syncs a file before it gives its checksum, even if it has just done so. We measured that against
never syncing there, with files of 8 kB on a busy VM's disk, three times each in turn.

| | As it is | With no such sync |
|---|---|---|
| One checksum | 0.9 to 1.2 ms | 0.2 to 0.3 ms |
| Checksums a second, 32 at once | 1,900 to 2,200 | 15,500 to 16,700 |
| One copy and its check | 5.1 to 7.7 ms | 4.4 to 5.6 ms |
| Those a second, 32 at once | 600 to 630 | 680 to 980 |

We left it. The fault runs ask about 20 copies a second of a store, and the benchmarks have sync off. Remembering what has been synced
would add state to the one step on which the tests of power loss rest. That would be worth it if a benchmark ever needs sync on.
