# The fault test of cells, on separate machines

**Status:** run once, and it failed, with two reports on one upload that was never confirmed. Nothing acknowledged was lost. It has not been run again.

## The question

Nothing after version 0.2 had met faults on separate machines: not the cells, the new uploads, the one clock, or the quicker replacement of a standby.
The first such runs [found three bugs](fault-testing.md#on-separate-machines) that 4,000 faults in namespaces had not. One machine has no real round trips,
no wrong clock at etcd, no power loss at a site, and no two different faults at once in one catalogue.

1. Do the promises hold on three replicated cells with random births, when partitions, freezes, power losses and a destroyed machine come from outside?
2. For how long do writes stop, under load, when the synchronous standby's machine falls silent? And the primary's?

Three cells need 18 machines. The second question takes eight of them.

## The run

It was of `6b8f3056`, with `--seed 40100 --seconds 600 -k 1 --wide --system-clock --without outside`. Cell 0, the services and the sites had 4 cores a machine, and the rest 2.
All that the sites sent was delayed by 20 ms. Of its 725 faults, 21 came from outside the VMs:

| From outside | Times |
|---|---|
| A partition, two of them one-way | 9 |
| A frozen machine | 3 |
| Power loss at a catalogue's machine; at all three of a cell; at a machine with daemons; at a site | 3, 2, 2, 1 |
| Cell 0's primary is destroyed. Its replacement was in step 17 s after its start | 1 |

All but the last were drawn from the seed. They kept out of the calm around a cell's long absence, and no freeze or power loss met a machine whose clock was wrong.
The seed drew three old or empty disks, but none was carried out. [The verdict](cells-on-separate-machines/verdict-40100.txt) lists all that was left out.

## The two reports

Both are of one path. The seconds are the run's.

| Second | What happened |
|---|---|
| 410 | The client's PUT lands on a bare mount point |
| 435 | It is told that the upload has not arrived, and starts it again |
| 440 | The first window ends |
| 447 | The mount point is bare again. Kestrel finds the bytes there and moves them. They vanish with the mount's return, at 450 |
| 451 | The repeated start is answered with the same path and a new window, as [at a store that is down](upload-attempts.md). The client writes it, now at the real store |
| 473 | It is told that the upload has failed, though its bytes are right and its window is open |
| 503 | The reaper deletes them |
| 571 | A third upload is confirmed |

- **"The last good copy stays" is a bug of Kestrel's.** A verdict of "missing" ended an upload even if its path had been given out again since the look. We infer that from the times and the code: no log has the verdict.
  Now such a verdict is dropped, and the upload is judged anew. `test_a_look_from_before_a_path_was_given_out_again_does_not_end_its_upload` forces that order.
- **"A path is written once" is the design's.** A repeat gets the client's earlier path if the store is down or nearly full and shows nothing there, and a real store shows nothing of a bare mount point.
  That path is never listed. Neither Kestrel nor the check was changed, so a wide run can report this again.

## What else it showed

| Seen | Traced to | State |
|---|---|---|
| 35,779 of 189,687 calls, or 19%, were never answered | Of the tries that failed, 58% ran out of time in the client's own line, and 21% got a 503. Most calls need all three cells. No check of waits failed | Open. We did not tell the faults' share from the floods' |
| A rule ended 12 minutes after its lifetime, and nearly 5 after the last fault | Its expiry was set aside again and again, while a cell was away or it took too long. Each time doubles its rest, up to 10 minutes. The status showed it | Open. A cell's return could end such rests |
| The status ended with 73 lost files | All were sole copies from the stories that destroy them | The test's doing |

## A silent standby, and a silent primary

One cell ran on eight of the machines, with `--timed -k 5` and no added delay: 122 uploads a second. Each catalogue machine in turn was cut from all others, for 8 to 10 s.

| Second | The machine was | No write acknowledged | Slowest write |
|---|---|---|---|
| 20 | The primary | 4.7 s | 9.2 s |
| 45 | The primary, while the one before it was still rejoining | **22.6 s** | 24.3 s |
| 70 | The other standby, 2 s after that gap | 0.1 s | 6.6 s |
| 95 | The synchronous standby | 0.6 s | 1.0 s |
| 120 | The primary | 6.7 s | 8.9 s |
| 165 | The primary | 5.0 s | 9.7 s |
| 210 | The primary | 4.5 s | 6.4 s |

At second 45 a new primary stood after 4.5 s, but had no standby until second 67. None of 42,159 writes was given up.
We had meant to cut the synchronous standby four times, but the roles had moved before the cuts began. We cut this run's census short, so its record was not judged.
