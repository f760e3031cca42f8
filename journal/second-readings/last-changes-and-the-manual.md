# Second reading: the last changes of 0.6, and the rewritten manual

A model that wrote none of them read each against the diff. It found no loss, wrong answer or hang.

## The product

| Change | Verdict |
|---|---|
| [A queued copy keeps its place](../bugs/queued-copies-taken-for-hanging.md) | It only stops fewer copies. One that hangs while no later one comes through still ends at the driver's own timeout. It was tried on real processes, below |
| A large call may be idle for longer | Its whole time was stretched already. A frozen process now holds such a call's locks for up to 18 s, or 120 s with several cells. The commit across cells keeps its 3 s |
| A cell that refuses a password counts as away | Only for other cells. A process still fails plainly at its own |
| A start goes on without the catalogue | It warns that the backup is not up to date, as after a timeout |
| Sweeps are timed anew after an outage | `take_due` replaces the infinity before any use, so no rest is negative |
| A carousel ends beside copies that an unmet rule keeps | It deletes nothing by this. The copies keep their room while a dataset waits |
| Processes with a retired password are ended | Only on the catalogue's word that the login is retired. With no answer they are adopted as before |
| A closed connection drops its waiter | It is woken first, and both later uses allow for none |
| A port is tried at every address | Sound |
| The tether runs from memory | No code that reads command lines can take its text for a program's words. 0.5's processes still run the file |

### A store's queue, on real processes

`kestrel up` copied 500 files of log-normal size, with a median of 80 kB, from a stand-in for dCache with `stream_rate = "40kB"`. The rate must be the source's, since a destination's does not pace what it pulls.
Only `scheduler.py` differed. Each figure is from one run, side by side on an overloaded machine, so the seconds say little.

| To | | Before | After |
|---|---|---|---|
| StoRM's dialect | Copies that arrived whole and were given up | 63 | 0 |
| | Seconds in all | 134 | 140 |
| A plain store, with a dead pool at the source | Seconds until all sound files had arrived | 46 | 41 |
| StoRM's dialect, with that pool and no `stream_rate` | The same | 250 | 127 |

In the last case both versions stand still for a minute at a time. The store carries on with copies that were given up, so 25 hanging ones fill its places until it gives up their source.
All files arrived once the pool was back, and `kestrel check` passed in each run.

## The tests

| Test | Verdict |
|---|---|
| `test_revision_churn.py` | As strict. The faults are the same. It then goes on without them until a rule has been replaced, or it times out |
| `test_campaigns.py`, two of `test_carousels.py`, `test_deployed_cells.py`, `test_set_aside.py`, `test_callers.py` | They wait for what they had assumed, and assert the same |
| `test_time_for_size.py`, `cells/test_quota.py`, the simulation's judge of witnesses | Stricter |
| The simulation's fifth invariant | **Weaker, with the promise.** A carousel that says that another rule holds it up may be stopped by its user in the last quarter of the wait, and must then end |
| The properties | They run as many examples, but the same each time. `--hypothesis-profile=new` draws others |
| The outside check | Only added to. A file whose deletion a power cut has undone no longer counts as left behind |
| Held ports | The holder does not listen, so servers bind beside it. Tests give each earlier release today's `_reserve`, which only chooses ports |
| `benchmarks/deletions.py` | **Its input changed.** A file's copies were checked a second apart, and no longer at one moment, which had passed for an upload and its guard copy. Large deletions from before and after are not comparable |
| `test_copies_that_hang_for_a_dead_pool_give_way_to_the_others` | Unchanged, but it rests on the new scheduler. It passed six times with each, in 10 to 81 s before and 11 to 91 s after, at a load of 80 to 300 |

## The manual

Every changed line outside the pages on performance was read beside the old one, and each word in code type was sought in the new pages.

| Was wrong | Is |
|---|---|
| "A token must have `iat`" | One without it is refused only after a revocation |
| Clients get "only tokens for single paths" | A dataset's token reads many |
| A campaign's example chose datasets unread before a date in the future, and so all | The date is two years back |
| A full store's rule moves to "another store" | Only to one that it allows |
| The workflow's examples used a scope that its account lacked, and a variable that was not yet set | They can be followed |
| Two upgrade steps that come first stood under "After", or at the page's end | They stand under "Before" |

These were lost, and are back: how a rebalance chooses datasets, the ten tries at a store that is down, a silent tape giving way as a witness, which orders lapse together, a paused rule's stops, a cell's limit in going back alone, and the guide's `store list` and operators.
