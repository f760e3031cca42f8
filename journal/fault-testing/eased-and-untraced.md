# The eased tests and untraced runs of 0.4

A model that wrote none of these changes read each, and ran what is named here. The machine had 32 cores, at a load of 25 to 240.
No new loss was found in Kestrel.

## Eased tests

| Test, and how it was eased | Outcome | Why, and what was run |
|---|---|---|
| `faults/history.py` ignored the stores' logs after the closing restore (`a9987efc`) | **Restored** | A locked copy could be deleted unseen. All stores' logs now go on, and each deletion is judged by the rules that the restore keeps. Four made-up records, and seed 3603 |
| `test_saving.py` spaces its leaps, and makes the reaper's task due (`90a804c1`, `37e3bbbe`) | **Restored**, by a further test | The spacing is sound: a leap rightly makes a check stale. The prompting could hide a reaper that never comes back. `test_the_daemons_mend_a_power_cut_and_delete_the_guard_copy_unprompted` leaps once and prompts nobody. Its 26 combinations passed, and four are kept |
| `test_taking_access_away.py` keeps changes in a lock's queue (`0891c9b4`) | **Restored** | The later call now also goes to an API as shipped. A new test lets it overtake the change, and it must gain nothing |
| `test_broken_standby.py` keeps the roles steady (`8c4fd55b`) | **Restored** | It has the default again, and also breaks the synchronous standby |
| `test_take_over.py` and the fault test's lost site do too, and wait for the watchdog (`4629ab0d`) | **Restored**, by a further test | They demand "complete", which is rightly denied after a change of roles or without the watchdog's record. So they stay. `test_last_contact.py` now forces that change under the default, and takes over from each standby. It has no load |
| A file that outlives its dataset counts as listed (`8ecb54b7`). The status may omit a silent cell's lost file (`aa49b49c`). A cell is lost with its second machine (`c0d9b113`) | Sound | A look-up must show that very path, and the status must name that very cell. A cell works on after its first machine is lost |
| One doubtful copy excused all missing events of its file at that store | **Fixed** | Each missing event needs a doubtful copy of its own, and arrivals no longer hide deletions. Made-up records, and seed 3411 |
| A collection without a rule was taken for the lost cell's | **Fixed** | The census reads the events of births. Under seed 3411, 28 of 77 homes were unknown, and now one is, from the instant of the loss |
| `test_quick_uploads.py` ran its kills and timings only beside stores that sync | **Restored** | They also run on 0.4's stores, with `upload.trust_two_sites` |
| The adapted script of `k13-restored-cell-loses-metadata` | Not as strict | It does not count, and the bug stays among the known issues |
| `test_a_call_at_the_limit_succeeds` counts CPU time (`372b5dfc`) | **Restored** | It has all real time-outs again, and passed three times in a row at a load of 140 to 185. At a load of about 100 the slowest call took 16 s, and no transaction was idle for over a sixth of its limit. At 200 a dry run passed its 20 s, so [a large write now has time for its size](../bugs/call-at-the-limit-runs-out-of-time.md) |
| Crowds meet lines that cannot widen (`02b8a4de`), and two cases run on one cell only | **Restored**, the crowd by a further test | The count of exactly five refusals needs lines that keep their width. A crowd of 100 now also meets the lines as shipped. Both other cases run on three cells too |
| A call may wait for a lost cell that its refusals name (`d13d283a`) | **Mostly restored** | `faults/needs.py` works out from the record whether the call may need that cell, by the manual's table. If not, its refusals are no excuse. In two records, 2,282 calls blamed an absent cell in ten or more seconds, and each may have needed it. A name whose cell is not in the record is still excused, and so is a kind of call that the table does not place |
| `tests/outside` plants no late dark file, shortens `upload.keep`, and lets copies pass a pause | The first two are sound. The third is **restored** | A late file cannot have two ripe dumps, and a shorter keep means more deletions to judge. Half of the paused rules now want two copies, and only one may pass. A made-up record, and one run with power cuts, which had 21 cases |
| The mix's pool serves its newest call first (`73926746`) | Sound as a judge | A call that is passed over still fails, now in the warm-up too. The client that it no longer imitates is an [open bug](../bugs/KH9-impatient-clients-after-long-pause.md) with its own script |
| The mix follows a move, counts a sealing PUT, and allows the hung store no URL | Sound | The moved file's bytes are read, a client's path still does not count, and any other store must have a URL. Each of the first two has a test that fails on the wrong case |
| `test_witnesses.py` no longer counted copies in flight (`0e2f228f`) | **Restored** | The old test could miss its nine, since slots stay free for newcomers. The new one lifts that reserve, and holds the copies until there are nine |
| `test_shared_stores.py` waits longer for 200 copies (`6b8f3056`) | Sound | It is about a helper that goes, whose limit is the same. Read only |
| `test_token_expiry.py` has 120 s, not 5 (`31f7fc93`) | Sound, and not restored | The token still ends long before the settling. It passed once with 5 s. With so little, a busy machine would break the stated assumption that the client's token outlasts its wait |
| Uploads are timed without their waits for a core, and the crawling source's rival has a fixed measurement | The rival is **restored**, and [a bug fixed](../bugs/tiny-copy-keeps-mover-at-crawling-source.md). The stopwatch is **looser, not restored** | The rival is really measured, and in a second case its first copy takes 5 s. The source that is to crawl keeps a fixed figure, so that it is chosen first. On a busy machine the stopwatch can still excuse any time |
| Earlier scripts were judged by adapted copies, and `test_fitting.py` only compares figures | Partly reached | Two adapted scripts were read: `late-release-ignores-outage` and `write-off-while-server-away`. Each demands what the manual now promises. Seven were not. `scratch-copies-pass-max-inbound` is clean, and now sees a copy in flight, but only one under a limit of ten. No test has 128 real API processes, so that figure is **still only compared** |
| CI runs fewer tests at once, its fault runs judge no waits, and timers are excused by a clock's error | The first is sound. Timers are **restored**, and waits are **looser, not restored** | A timer is excused by 10 s for each jump, as in the manual. Two made-up records that passed are now breaches, and seed 106 passed with nine wrong clocks at the catalogue. Seed 3603 below and two [staged cases](staged-cases.md) show that a busy machine fails the check of waits |

## Untraced runs

| Run | Outcome | Why, and what was run |
|---|---|---|
| The quorum's trial lost 257 writes | **Reproduced and traced.** Kestrel's mode lacks the cause | [Below](#why-the-quorum-lost-writes) |
| Seed 3603 had six breaches of P4 after its restore | Not reproduced | With `--seconds 180 --without services --without stores`, all 221 files stayed. Four good copies were deleted after the restore, none needed and none at S3. That is one starved run, and refutes nothing |
| Seed 40100 failed and deleted a good upload | **Fixed** earlier | It needed a path that was given out twice, and [none is now](../bugs/repeated-upload-gets-its-path-again.md). That fix's two tests passed. The seed was not run again |
| The mix had 668 files "missing or damaged", and replicas without a URL | Not reproduced | `--quick --cores 2` at K = 12 and 40 read 63,191 files and traced 19,715 listings, with no breach. At 40, one file was moved between the reading of the log and its own, and was whole at its new path. So the inferred cause is real |
| The mix's first uploads and rules never ended, beside a hung store and on many cells. Uploads got `DataIdentifierNotFound` | **The judge is fixed**, and the picture reproduced on one cell | At K = 12, 4,106 of 36,459 calls of the warm-up failed, and none later. Most had no answer in 10 s, and the load repeats nothing. 386 uploads did not find their dataset, but none whose dataset had been acknowledged. Why the start was slow was not traced |
| `test_a_power_cut_after_the_confirmation_loses_nothing` failed once | Not reproduced | Its 16 cases passed five times each. [One way to such a loss](../bugs/late-record-passes-for-settled-reading.md) has been fixed. Nothing shows that it was the cause |
| Four runs took no write for over 30 s | **Reproduced, not fixed** | That run of seed 3603 took none for 115 s, at a load of about 200. Tries of 4 s began 11 s apart, so the clients were [starved](../bugs/writes-stall-on-a-starved-machine.md). The daemons committed meanwhile, and reads were answered. A stall of writes in the API is still not ruled out |
| 5% to 19% of calls were never answered | Reproduced, and one cause traced | 21% under seed 3603, and 15% under 3411. Of the failed tries, 86% and 40% were never sent or got no connection in time. In [a staged case](staged-cases.md#what-failed-on-the-new-code), changes of accounts queued for one lock after an outage |
| Seed 3411: a restore broke off, and calls got 503 for a minute | The first was not reproduced | `--seconds 140 --cells 3 --lost-cell 2` passed. For the second, see the lost cell's refusals above |
| The mix collapsed | A collapse was seen, and not traced | At K = 40, far beyond a cluster sized for two cores, 70% of the calls failed, and the big rule's progress could not be read. They ran out of time and were not refused, since the load asks to wait. Recovery was not tried |
| No small rule was seen OK after a step to four cells | Not reproduced. The big rule's unread progress was, and is traced | `--quick -k 3 --cells 5 --sudden --cores 2`, with the thresholds for births divided by five, spread them over four cells. Of 81 small rules, 60% were OK within 5 s, at a load of about 150. The call that states the big rule had no answer in 10 s. It took effect, but the load repeats nothing, and then never asks for its progress. 927 copies stayed unfinished, with no large task left for them. We infer that most were of one large rule, which expired while it shared the big rule's store |
| A process seemed to outlive a rolling restart (`ba022927`) | The change is sound | One that did would have the same id and start, and still fail the test. Read only |
| `test_dumps_are_collected_from_the_store` and `test_arrears.py` timed out | Not reproduced | The first passed on five fresh clusters. Repeated on one cluster, it failed at its second or third go. The one failure that was read timed out waiting for exactly one loss. We infer that the earlier goes' losses spoil that count, but did not trace it. The second passed 2 cases. The status after a take-over was not reached |
| Two new API processes answered 503 in CI | **Fixed**, for an inferred cause | Forcing [slow new connections](../bugs/new-api-takes-slow-connecting-for-outage.md) gave the same answer |
| `test_work_that_runs_out_of_time_is_not_repeated_or_called_an_outage` failed once on three cells | **Fixed** | Its last read got 503 for 422, on a busy machine. That was [reproduced and traced](../bugs/too-long-call-called-an-outage.md) |
| Seed 41001 and others from before 0.3 | Not reproduced | Their records are gone. With `--seconds 200 -k 0.3`, seed 41001 had 124 faults and a restore, and no breach. That is shorter than the first run. The 99 old reports of P4 cannot be judged, and two new runs of the mix had none |

## Mutations that were missed

Each is caught again. No check had become redundant, and no bug was found in Kestrel.

| Mutation | Outcome | Why, and what was run |
|---|---|---|
| `allowance-lapses-with-limit`, `allowance-lapses-with-stores`, `account-held-until-commit`, `no-room-for-sharers` | **The mutations are fixed** | Each edited a function that a later migration replaces, and so took nothing out. They now edit the last definition, and their tests are unchanged. `test_no_later_migration_replaces_a_mutated_function` fails on exactly these four of the old table |
| `room-of-all-cells` | **Restored**, by a further case | Since `09077de1`, brief work that lacks an allowance is planned again, and then sees the full store without its claim. Work of over 5 s still borrows in its own transaction, and needs the claim. `either_way` now forces that too, also in two tests of quota. They passed five times |
| `rule-taken-in-parts` | **Restored**, by a further test | Since `bc2abc74`, cancelling a rule's reservations also takes it in its parts, and the old test places a dataset only after that. The first lock still guards the reading of the datasets. The new test places one between the two, and without that lock the file stays at the old store. It passed five times |

## Why the quorum lost writes

[The patch](../replacing-a-standby/quorum.patch) on `040cc91d`, under `python -m benchmarks.failover --rounds 6 --only frozen`, lost 263 of 46,623 writes and gave one stale read.

| Second | From the nodes' logs |
|---|---|
| 0 | Node 1 is frozen. Node 3 is promoted, and node 2 confirms its commits |
| 0.8 | Node 1 wakes in the midst of a round. It writes to etcd that it is the primary and has no standby, and only then sees that it was deposed |
| 2.1 | Node 3 steps down, since etcd names it as neither |
| 5.4 | Node 1 takes the lead again, from its old timeline. The others are rewound |

Patroni replaces that key only if its version is unchanged. With a quorum, a new primary leaves the key alone until after its promotion, so the late write succeeded.
With one named standby, `process_sync_replication_prepromote` replaces the key first, and promotes nobody if that fails.
The same command on today's code lost none of 48,370.
