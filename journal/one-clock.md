# One clock

**Status:** in use. [docs/clocks.md](../docs/clocks.md) describes it.

## The problem

Durations were stored as dates by the primary's time of day. Five corrections each guessed which of two clocks was right: a doubt of leaps that
lasted an hour, a list of skipped stretches, lifetimes stretched by a lag, writes held for 15 s, and a sweep after a setback. Three bugs stayed open
([1](bugs/KL11-fast-clock-ends-lifetimes.md), [2](bugs/clock-put-right-ends-settling.md), [3](bugs/KH16-clock-put-back-delays-lifetimes.md)), because a clock that is
wrong from a boot on cannot be told from an outage. Undo windows had none of them: they did not count time that nobody saw pass, and so did not need to tell.

## Options

Only the last was built. The others were weighed by reading the code.

| Option | Why not |
|---|---|
| The windows' clock for waits, and the time of day for records | Some 100 columns to class, and many are compared across the two: a rule's end with its making, a replica's check with a dump. That clock also stepped back by a minute when an outage began |
| A `now()` of our own, earlier in the search path | No line of SQL would change. But a connection without that path, or an operator's psql, would silently get the other clock |
| Timestamps without a zone for one of the two, so that Python refuses to compare them | Every index on a time is rebuilt, and SQL casts between the two without a word |
| One clock for every stamp, and a table of gaps to show them by | Chosen. There is one rule, and past dates do not move, as they would with a single offset |

## How it works

The time is `moment + clamp(time of day - reading, 0, 10 s)`, from one row. Any heartbeat or write renews the row if it is 2 s old. If the step was clamped,
it also records a gap and raises the grid's version, so each transaction has the gaps up to its start. The upgrade starts level with the time of day, and shifts only the windows' stamps.

`catalogue_now()` keeps its first reading in a setting of the transaction. The best of five, on a busy machine, over 100,000 rows:

| | µs a row |
|---|---|
| `now()` | 0.09 |
| Reading the row each time | 3.75 |
| `catalogue_now()` | 0.72 |

The cost for each transaction was lost in that machine's noise (44 to 117 µs for a round trip, in no order). The main job's rate was not measured again.

- **Failover.** A stamp is made from a renewal that has committed, so it lies after that in the WAL, and a standby that has the stamp has the renewal. The new primary's clock is one more jump.
- **A stopped cluster.** Its clock stands 10 s after the last renewal. A process renews before its first write, or that write would be shown as made before the stop.
- **A restore** takes over the replaced catalogue's clock, if that went on from the backup. Else the ends that it copies from there would be late by the backup's age, and the two would reuse the same moments.
- **A date that was typed** becomes a duration, which a fast clock shortens. So the rule keeps how the clocks then stood, and ends when both have got there.

## What we had not expected

- A clock that stands still is safe for waits and unsafe for evidence. After three days' stop, a witness's check would have been ten seconds old. So `Timeline.age` counts the gaps,
  and a deletion's token ends by the time of day at which it was decided.
- The search for `now()` did not find all. Running the tests with an offset found three more mix-ups at once. A store's removal and `kestrel check` compared our time with `pg_stat_activity`,
  which with a real offset would have stopped waiting for older transactions. And a store that was read for a change had no timeline, so the end of its downtime was misdated. So every test's catalogue now has an offset:
  400 days behind in rigs, three hours ahead in clusters.
- Ten seconds, and not the windows' minute, is what a jump may count. It must exceed a worker's three seconds of silence, or a dead one would seem alive after a stop.

## Tests that changed

Those of the deleted corrections went. `catalogue/test_clock.py` has their cases for both directions. `faults/test_clock.py` keeps its scenarios and assertions, but waits for a gap
to be recorded and has no expected failure. Tests that dated a dump back now date its arrival back too.

Two scripts of earlier finds stopped only the expirer, and expected that time not to count towards an undo window. Any heartbeat now keeps the clock, and an undo needs no expirer.
Copies of them that stop the whole cluster, with the same limits, exited 0.
