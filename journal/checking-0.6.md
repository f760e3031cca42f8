# Checking the promises of 0.6

**Status:** done. None of the runs below lost data or gave a wrong answer, but for planted bugs. They found two bugs that cost time, and both are fixed. **Two of the six runs of [the repeat](#the-repeat) failed,** and one of those is not traced.

A model that wrote none of Kestrel listed the promises from the design and the manual, and checked them against records of what clients sent and got back amid faults.
As root, with a new folder each:

```sh
journal/checking-0.6/check.sh outside /tmp/check1    # four runs of the second check, two at a time
journal/checking-0.6/check.sh faults /tmp/check2     # the fault test, on one cell and on three
```

## What the two checks lacked

The [fault test](fault-testing.md) and the [second check](outside-check.md) already judged the seven promises. But neither could tell whether a run had come to the new code, since no answer shows that.
So `--plant counted` now counts its uses, and the second check fails if one that it asked for is 0.

| New since 0.5 | Before | Now |
|---|---|---|
| Lists | The fault test met them unawares. The second check uploaded three files a call, which no list takes | Half its uploads and most of its look-ups name one file. Answers are counted by route |
| Packing | No file rested for its hour | `files.pack_after=0s` in both. `--packed` also gives rested datasets new rules |
| Readers | No store had one | `--readers`: they are killed and paused, and witnesses rot behind their cached checksums |
| Syncs | One upload before each power cut, with no cluster | `--synced`: XRootD 5.9.2 on ext4 takes uploads and guard copies, and loses power under load together with a stand-in. An unsynced file shows that each cut is real |
| Standbys, finders | The fault test met them unawares, and seldom with a standby behind | With `--ha`, replay is stopped for 1 to 3 s, and then the primary is frozen, while four clients look up the newest files |
| Upgrades | A few callers, with no other fault | `--upgrade last` and `next`, amid all the faults |

The second check was also broken: since paths end with the name, its listing of the stores matched no file. CI runs only its doctored records, so nobody saw that.

## The promises

F is the fault test, and S the second check. "Held" is for all the runs below.

| Promise | Checked by | Result |
|---|---|---|
| P1: only verified replicas are listed and read | F, S: each listed path had the right bytes during the call, and each read is summed | Held |
| P2: an acknowledged write survives, and is shown | F, S: every later answer, from any API process | Held |
| P3: a rule is met in the end, and never OK before | F, S: the stores' logs at each OK, and a census | Never OK too soon. One was [late](bugs/outage-puts-off-a-sweep.md) |
| P4: no locked or last copy is deleted | F, S: what each deletion left | Held |
| P5: dark files need two dumps | F, S: planted files and stale dumps | Held |
| P6: a lost replica is copied again | F, S: lost and rotten replicas | Held. One repair came 3 s after its census |
| P7: a rule beyond quota is refused | F, S: tight and exact limits | Held |
| [The further promises](../docs/promises.md#further-promises) that are "checked amid faults" | F, and S for uploads and rebalances | Held |
| Lists break no promise | All of the above, on answers from lists | Held |
| Packing changes no answer | The same, and S counts the look-ups and rules that met packed files | Held |
| A reader's word deletes no last good copy | S: rotten witnesses, and the bytes at the end | Held |
| A confirmed upload survives a power cut | S: after each cut, each confirmed file has an undamaged copy | Held |
| A standby's or finder's answer shows every acknowledged write | S: each confirmed file, no deleted replica, and the copies of each rule that was seen OK. F: P2 amid partitions | Held |
| An upgrade breaks no promise, and ends | S: all its checks, and no older process afterwards. A command that a fault broke off is repeated | Held, but for the late rule |
| Any one catalogue node may fail, and nobody has to act | F: the nodes end in step, and writes go on within 30 s | **[Broken once](bugs/start-ends-in-an-outage.md).** Two more runs missed the 30 s, and one starved two calls |

## Each check can fail

`tests/outside/test_further_checks.py` doctors a record for each new check, as its neighbours do for the old ones. These runs had a safeguard taken out.

| `--plant` | Options | Found |
|---|---|---|
| `no_sync` | `--seed 6111 --seconds 45 --users 8 --cells 1 --synced` | 27 confirmed files were lost in five cuts |
| `no_replay` | `--seed 6112 --seconds 45 --users 8 --cells 1 --ha` | 27 calls were refused, as with 404 for a confirmed file. Two look-ups lacked a replica, and three listed a deleted one |
| `credulous_readers` | `--seed 6113 --seconds 30 --users 8 --cells 1 --readers --endings` | Two last good copies were deleted, of three with a rotten witness |

## The runs

They shared 32 cores with the whole test suite, at a load of 130 to 350, and some were held to 12 cores. So they wrote few files, and the fault test's clients gave up 6 to 46% of their calls.
All had eager packing. The fault test's seeds were chosen beforehand, for the kinds of fault that they draw.

| Second check | Commit | Files | Faults | Reached | Outcome |
|---|---|---|---|---|---|
| 6101, two cells, from 0.5 | Before the fixes | 780 | 103 | 3,736 calls during the upgrade | **Failed:** see below |
| 6102, XRootD and readers | Before the fixes | 216 | 42 | 6 cuts, at which only a young copy at XRootD saved 44 files. 700 readings | Passed |
| 6103, two cells, standbys and readers | `86c7fb10` | 291 | 16 | 202 answers of standbys, 867 names through finders, 3 rotten witnesses | Passed |
| 6104, three nodes, to the next release | `86c7fb10` | 720 | 75 | 5,749 calls during the upgrade, 326 answers of standbys | Passed |

| Fault test | Commit | Calls | Faults | Outcome |
|---|---|---|---|---|
| 6230, 330 s, `-k 0.6` | Before the fixes | 24,532 | 169 | **Failed:** the catalogue stayed down, so there was no census |
| The same, `-k 0.4` | `86c7fb10` | 27,647 | 181 | **Failed** "Writes go on", twice. All else held |
| 6303, 300 s, `--cells 3 -k 0.2` | `86c7fb10` | 39,173 | 289 | Passed |
| 6130, 330 s, `--sick -k 0.4`, no restore | `86c7fb10` | 76,028 | 179 | Passed |
| 6424, 190 s, `--cells 3 --lost-cell 2 -k 0.2` | `86c7fb10` | | | **Broke off,** at a load of 350, and was not judged |
| The same, at a load of about 80 | `53ce4261` | 21,836 | 88 | Passed |
| 6524, 160 s, `--lost-site -k 0.4`, no restore | `53ce4261` | 21,721 | 82 | **Failed** "Writes go on", once. All else held |

Together they inflicted every kind of fault but overload, which needs separate machines. That includes power losses, blackouts, frozen cells and frozen migrations.

### The failures

| Run | Cause |
|---|---|
| 6101: a rule was not OK | [A bug](bugs/outage-puts-off-a-sweep.md). Its files were safe at two stores |
| 6101: two dark files stayed, and a lost replica was still listed | Slowness, we infer. Only dumps could show them, and the repair came three seconds after the census. Two of our fault threads also collided, which is mended |
| 6230, first | [A bug](bugs/start-ends-in-an-outage.md) |
| 6230, second: no write for 71 s and 46 s | Slow starts, so that faults overlapped. After the blackout the first PostgreSQL took 32 s to start, where the schedule allows 15 s, and was killed before it had a standby. Later a destroyed machine took 50 s to be cloned, and the primary was cut off meanwhile |
| 6424, first | Slowness. The empty machines' supervisors took 69 s to their first line, and `initdb` a minute, so the 180 s for getting in step ran out |
| 6524: no write for 85 s | After a take-over, writes [wait for a replacement](../docs/lost-site.md). The two lost machines gave their first sign 34 s after the fault was to end, and were cloned in 17 s more. We did not trace those 34 s, nor repeat the run on a quiet machine |

## The repeat

Both commands ran once on `77dd83e4`, and took 8.5 and 12 minutes. The test suite ran beside them at first, at a load of about 100.

| Run | Files or calls | Faults | Outcome |
|---|---|---|---|
| 6102, XRootD and readers | 432 files | 44 | Passed |
| 6103, standbys and readers | 813 files | 31 | Passed |
| 6104, to the next release | 1,692 files | 120 | Passed |
| 6101, from 0.5 | 1,503 files | 59 | **Failed** two checks. Every rule was met this time |
| 6230, one cell, `-k 0.6` | 150,526 calls, all answered | 202 | Passed |
| 6303, three cells | 94,106 calls, 3% given up | 325 | **Failed** two checks of time. All else held |

- **6101: three look-ups got 500,** where the manual had said 503. They were in an API process of 0.5 when the migration dropped a view. That is released code, so the manual now says it.
- **6101: one of our fault threads crashed,** since it found no process to hit while the supervisor was being replaced. That is not mended, so such a run can fail by chance.
- **6303: two attachments went unanswered for a minute,** while other writes were prompt. Most of their tries ran out after 4 s. They were sent in the half minute after all three cells had faults at once. **The cause is not traced,** and may be more than slowness.
- **6303: the bystanders saw no copy of theirs in cell 0 for 15 s,** while cell 2 was away. The stores' logs show other copies of cell 0 then. Both its service machines had two faults in that time, which we infer to be the cause.

## Not covered

- The further promises that are "tested alone", and all of approvals, campaigns, carousels, scratch space and certificates.
- Time. That no call fails in a failover or an upgrade, and how long either takes, need a quiet machine and one fault at a time.
- Readers, syncs and upgrades amid partitions or lost catalogue disks. Only the fault test has those.
- An upgrade on several machines, the way back, and one from 0.5 with three nodes.
- Power cuts on XFS or behind a redirector, under load. Readers at XRootD, S3 or tape. dCache, EOS and StoRM.
- Lists at full length, as under K = 100. These had a few calls each.
- At XRootD a copy is dated by listings 0.1 s apart, and its bytes are summed only at cuts and at the end.
