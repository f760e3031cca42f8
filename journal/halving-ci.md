# Halving the time of CI

**Status:** in use. The figures come from a 32-core machine that others kept at a load of about 35, unless they say "idle".

## The problem

`.ci/run` took 30 minutes on 32 cores. It ran lint, the quick tests and the slow tests in turn, each with 8 workers, and a
worker took a file at a time. So one worker ran both long fault tests, 534 s, and most cores had nothing to do.

## Set-up

| Change | Measured on | Without | With |
|---|---|---|---|
| Child processes may write bytecode. The machine set `PYTHONDONTWRITEBYTECODE`, so each compiled Kestrel anew | A cluster's start, idle, once each | 6.4 s | 3.3 s |
| | One `kestrel status`, likewise | 0.33 s | 0.25 s |
| The four below together | A rig, from its database to its daemons and back | 2.41, 2.20 s | 0.92, 1.14 s |
| A catalogue is copied from a migrated template | The same, with only this taken out | 1.48, 1.39 s | |
| A rig loads no public authorities, which took 25 ms for each HTTP client | The same | 1.42, 1.57 s | |
| Stand-ins are forked from a process that has done their imports | The same | 1.61, 1.03 s | |
| The shared throw-away PostgreSQL does not sync | The same | 0.96, 0.91 s | |

Each figure for a rig is the median of seven, in two rounds. The load makes them noisy: the fork's gain shows in one round only, though
a stand-in that is not forked spends 0.3 s of CPU before it serves. **Not syncing gained nothing that could be seen** on this disk. It stays for slower
ones. Clusters, and servers that a test starts for itself, still sync.

A template ages: migrations store the time, and a copy made ten minutes later would look like a catalogue that nobody had
watched for ten minutes. So every time in a copy is moved on by the template's age.

The fork broke seven tests that patched the text of the stand-in's program. A sample of tests had not shown that; the whole suite did.

## Sharing out the tests

One whole run, with five workers for each kind:

| | Tests | Wall | Worker seconds | CPU | Cores a worker | Longest piece |
|---|---|---|---|---|---|---|
| Quick | 4,020 | 1,476 s | 7,400 | 6,500 s | 0.9 | |
| Slow | 312 | 1,344 s | 6,700 | 10,500 s | 1.6 | The failover tests, which share a cluster: 395 s |

So 14 and 10 workers should need 9 and 11 minutes, and 28 cores while both run. That is arithmetic, and not a timing. An idle machine should need
less CPU than this one did. More workers would fill the machine, and the tests of failover then fail.

Tests are grouped only if they share a fixture of their module, which is read from the fixtures' scopes, so no list is kept by hand.
Groups start in the order of `tests/durations.json`, so that no long one starts late.

## Not done

- **One pool of workers for both kinds.** Longest first would then start two dozen of the heaviest clusters together.
- **A clock to advance, in place of sleeps.** Tests have only six sleeps of a literal 4 s or more. The long tests wait for
  PostgreSQL, Patroni and etcd, or run faults for a fixed time, and the catalogue's clock hastens none of that.
- **Forking a cluster's daemons.** Each spends about 0.7 s of CPU to start, and Kestrel's own processes were two thirds of the CPU in a sample.
  But those tests are there to run the real launcher.

## The whole run

At `f189e1fd`, in a fresh clone on 32 idle cores, `.ci/run` took 13 min 9 s with its install: 11 min for 4,930 quick tests, beside 12 min 22 s for 430 slow ones.
Version 0.3 took about 30 minutes for a thousand fewer.
