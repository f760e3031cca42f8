# Stores and a load in Go

**Status:** in use by the daily mix. They take half the CPU of the Python ones, which is less of a gain than was planned.
The stores were [later made a quarter cheaper](daemons-under-load.md#the-benchmarks-tools).

## The problem

At K = 100 the Python stand-ins and load took 9.8 cores beside Kestrel's 15.9. At that rate K = 300 would need 29 cores for the
tools alone. The aim was 6 cores for the stores and 2 for the load at K = 300, or 20 and 7 ms for K = 1.

## What was measured

Commit `0c053eb` at K = 100, one run of 15 s each, on an otherwise idle 32-core AMD EPYC VM with Python 3.14. The host
kept its cores waiting for 26 to 55 s in all during each run.

| Tools | Stores, cores | Load | Kestrel and its catalogue | Outcome |
|---|---|---|---|---|
| Python | 6.91 | 2.89 | 15.9 | Missed six conditions; 1,881 calls failed |
| Go, first version | 3.69 | 1.88 | 16.1 | Held |
| Go, with bare socket calls, one thread, X25519 only, and naps of 1 ms in the stores | 3.63 | 1.40 | 16.1 | Missed on look-ups: p99 61 ms |

Kestrel's own CPU does not depend on the tools. One run each says nothing of whether K does. **The aim is not shown:** in
proportion, K = 300 would take 11 and 4 cores. A busier process is cheaper by the request, but nothing has driven the tools that hard.
With the first version, a run at K = 150 that fell behind took 4.4 and 2.4. The naps were removed after the last row's run, and
the stores got one process for every 30 of K in place of 40.

## What was tried

- **Only X25519.** On Debian's Python 3.11, which prefers P-384, handshakes were 17% of the stores' profile, and 4% afterwards. The
  Python stand-in already had this cure, and the port had lost it. It showed no gain with conda-forge's Python.
- **Bare system calls on sockets, and one thread.** Each ordinary call after a pause wakes Go's watchdog thread, which was 13% of the load's profile and is
  now 1.5%. With two threads, futexes took 11% more. The load went from 1.88 to 1.40 cores.
- **Naps, a wrong guess.** Waking looked like the stores' main cost, so a process slept for 1 ms and then served all that had
  come. At K = 15, side by side on a busy machine, no nap, 1 ms and 3 ms took 0.52, 0.51 and 0.49 cores. They added delay to every call, so they went.
- What is left is flat. Sending is 18% of the stores, receiving 17%, writing files 18%, tokens 9% and reading the fault switch 5%.

## Choices

- **Our own small HTTP**, shared by both programs. It has no goroutine for each connection's reading and writing. `net/http` was not measured.
- **One implementation of the traffic.** The Python load is gone. The tests that run a load were slow ones already, so `make test`
  needs no compiler. Python still draws the scenario and judges. Go's generator is another, so a seed gives other look-ups and uploads than before.
- **The number of parts of the load stays as it was**, though fewer processes play them. Each part polls ten times a second and opens 400
  connections, so fewer parts would have been less work for Kestrel.
- **Another checkout is timed in a copy**, with this benchmark laid over it and its stand-in replaced by a handover. A hook cannot
  be added to a released commit, and `sitecustomize` is taken by the planted bugs. All that knows the version is in three files that it keeps.
- **The judge stays in Python**, with the collector off. Made-up records of K = 300 for five minutes took 173 s and 7.2 GB, on a busy machine.

## What would reopen it

A run near K = 300 in which the tools take over 10 cores, or one of their processes a whole core. Try first fewer and busier
store processes (`K_A_STANDIN`), bare system calls for files too, and an open folder in place of each path's long prefix.
