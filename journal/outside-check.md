# The promises, and a second check of them

**Status:** in use. [A later check](checking-0.6.md) added lists, packing, readers, syncs, standbys and upgrades.

The [fault test](fault-testing.md) grew with the code, and knows nothing of rebalancing, hops, paused rules, accounting or adding a cell.
So a model that wrote none of Kestrel listed the promises, and wrote `tests/outside/` from the manual.

Its client is plain HTTP. It numbers its tries, and throws 3% of the answers away. Two threads kill or pause one process each: a front, the registrar, a PostgreSQL or a daemon.
A third makes stores fail. The record has each call, each write and deletion at the stores, and their bytes at the end. The checks read nothing else.
`test_checks.py` and `test_ending_checks.py` doctor a record for each check. A second model that wrote none of Kestrel added `--endings`.

## What is promised

| From | Promise | How this checks it |
|---|---|---|
| Brief | Only verified replicas are listed and read | Each listed path had the right bytes during the call, and is no client's path. Reads are summed. No wrong bytes are sent |
| Brief | An acknowledged rule survives, and is shown | Every answer on progress. A removed or refused one is not shown |
| Brief | A rule is met in the end, and never OK before | At each OK, every confirmed file is at enough allowed stores. All are OK within 150 s of the last fault |
| Brief | No locked or last copy is deleted | Each deletion leaves an undamaged copy, and enough for each rule that was seen complete |
| Brief | A lost replica is copied again | Those that power cuts take, once a reader reports them. With `--endings`, some that only a dump can show |
| Brief | Dark files need two dumps | `--endings` plants them. Each must go, and only after two dumps that are a grace apart and past their own. Its operator approves whatever is held |
| Brief | A rule beyond quota is refused | One limit across the cells: the accepted fit, and no refused one would |
| Brief | A stale dump takes no upload for dark, and no deletion for a loss | `--endings` sends every store's, 2 to 15 s stale or more, with a grace of 10 s. Only damaged replicas may be among the losses |
| Brief | Scale: giant rules, large dumps, no starving | Not |
| `api.md` | A repeat does no harm; a listing is whole | Every repeat succeeds, with one event. Look-ups and datasets have just their files. Late tries only as pauses make them |
| `architecture.md` | Relayed writes and pooled reads change no answer | Every run has two fronts and a registrar |
| `running-cells.md` | Users see one Kestrel, also while a cell is added | Random births; `--add-cell`; `kestrel check` |
| `stores.md` | A rebalance copies before it deletes, merges no copies, and ends | One is asked for every 2 s, and its deletions are judged as above. Not its amounts |
| `links.md` | Files go round a broken link; stops are free, and go | One link is off and one is cut. Quota is exact at the end, and no spare is listed. Not costs or caps |
| `rules.md` | A paused rule begins no copy | For files uploaded over 5 s into the pause. Not `SUSPENDED` |
| `accounting.md` | Usage, traffic and reads are true | At the end: usage against the replicas, traffic between the events and the stores' writes, reads between the answers and the tries. Not past days |
| `production.md` | `rule.complete` comes once, when true, with its `meta` | The feed against the closings and the stores |
| `monitoring.md` | From a cursor, each event comes once | No id twice, and each rule's adding and removal. Not the status, metrics or webhooks |
| `storage.md` | A confirmed upload survives a power cut | `--power-cuts`, at a stand-in |
| `storage.md`, `s3.md` | XRootD and S3 keep the same promises | `--real`. They are listed about every 0.1 s, and have no faults of their own |
| `failover.md`, `lost-site.md` | Neither a failover nor a named survivor's take-over loses a write | `--ha`; `--take-over`. Not how long they take |
| `rules.md` | A rule lasts its lifetime, and ends. A moved one copies before it deletes | `--endings` |
| `erasure.md` | An erasure waits for its window and for others' rules, spares shared files, and then happens. An undo gives the rules back | `--endings`, with undos on both sides of the window's end |
| `rules.md`, `sentences.md`, `metadata.md` | Other changes, locks, sentences, containers, subscriptions | Not |
| `erasure.md`, `audit.md`, `transfers.md`, `stores.md` | Lapses, "delete after", write-offs, tape, caches, capacity, drains, downtimes | Not |
| `backup.md`, `upgrading.md`, `clocks.md` | Restores, upgrades, wrong clocks | Not |
| `access.md`, `login.md`, `rucio.md`, `client.md`, `adoption.md`, `dashboard.md` | Rights, revocation, sign-in by browser, overload, the clients, the import, the dashboard | Not |

It has no network partitions, no lost catalogue disks and no separate machines yet.

## The runs

Each had three cells unless it says otherwise, and shared a loaded machine.

| Seed | Options | Files | Faults | Outcome |
|---|---|---|---|---|
| 1 | `--seconds 75` | 864 | 43 | Our mistakes: a store's bytes include the paths of lost tries, and a rebalance's `bytes` take no unit |
| 2 | `--add-cell` | 1,338 | 48 | Passed. Its repeats led to [a bug](bugs/repeated-rebalance-moves-twice.md) |
| 3 | `--cells 1 --real --power-cuts` | 1,338 | 52 | Our mistakes: a copy that saves an upload passes a pause, and the census reported none of 98 damaged replicas. Each file had a good one |
| 4 | `--seconds 180 --spare api mover` | 2,448 | 94 | Our mistakes: a move's log line may lack a checksum, and traffic counts three copies that were written and never listed |
| 5 | `--take-over --seconds 60` | 1,308 | 39 | Passed |
| 6 | `--real --power-cuts` | 924 | 53 | [A pause missed new uploads](bugs/pause-misses-new-uploads.md) |
| 7 | `--cells 1 --add-cell --seconds 60` | 1,470 | 28 | Passed |
| 8 | `--ha --seconds 75` | 1,248 | 27 | Two spare uploads stayed |
| 6 | As before, after the fix | 576 | 51 | The pauses held. Three spare uploads stayed |
| 10 | `--seconds 30` | 252 | 19 | Passed |

Those spare uploads were made, and their rule removed, while their cell's evaluator was away. One that was never locked waits for `upload.keep`, so runs now shorten that to 10 s.
A second reading of both records agrees: each of the five files' rules was removed within 1.5 s of the upload, while its progress still showed pending work.

### Before release 0.4

These shared 32 cores with the whole test suite, at a load of 60 to 215. So they wrote few files, and the fault test's clients gave up 12 to 14% of their calls.

| Seed | Options | Files | Faults | Outcome |
|---|---|---|---|---|
| 6 | `--real --power-cuts` | 438 | 50 | Passed |
| 8 | `--ha --seconds 75` | 546 | 16 | Passed. Only one fault met a catalogue node |
| 11 | `--endings --add-cell` | 498 | 54 | **Failed** by our mistake: 12 of 25 dark files stayed |
| 11 | The same, planting only amid the faults | 921 | 46 | Passed |
| 5 | `--take-over --seconds 60`, which now gives `--stopped-first` | 1,026 | 38 | Passed |

All twelve had been planted after the faults, the last 20 s before the deadline. The auditor judges one dump at a time, took 3 s for each, and was two minutes behind.

| Seed | The fault test's options | Calls | Faults | Outcome |
|---|---|---|---|---|
| 3411 | `--seconds 140 --cells 3 --lost-cell 2` | 10,030 | 45 | **Failed** "Calls are answered while others are", 8 times |
| 3411 | The same, with that check replaced | 8,599 | 47 | **Failed** "An unlisted replica is gone from its store", twice. The same record passes the mended check |
| 3901 | `--seconds 180`, one cell | 15,574 | 114 | Passed |

**The eight calls** got 503 for a minute within the 154 s for which cell 2 was away, while their client's other writes were prompt. The check was written for one cell, and failed because
the others worked on. That the eight needed cell 2 is inferred, since the record lacked the refusals' reasons. It now has the cell that each names. A second is left out only if
the call was refused in it for the cell that was then lost. Leaving out the whole loss would have hidden a call that starves in a sound cell. The check takes the refusal's word: only the bystanders test that.

**The two replicas** were listed. Their dataset's erasure went on in its home, and the restored cell kept its own two files, as `backup.md` says. The census found them by name,
but the check read only its look-ups by dataset. It now reads both, and requires the same path.

**[A lost site](../docs/lost-site.md), step by step.** The third node took over with the default protection, and both machines were replaced under their old names. Every command succeeded, and the five files came back whole.
Just after the nodes had joined, the status said that the backup was failing. In a second walk we waited, and it listed no problem within a minute. New host names were not tried.

### After the last fix

Each ran once on `b8f0fc96`, beside the whole test suite, and each passed.

| Check | Seed | Options | Confirmed files, or calls | Faults |
|---|---|---|---|---|
| From outside | 6 | `--real --power-cuts` | 504 files | 50 |
| | 8 | `--ha --seconds 75` | 786 | 23 |
| | 11 | `--endings --add-cell` | 588 | 48 |
| | 5 | `--take-over --seconds 60` | 1,056 | 39 |
| The fault test | 3411 | `--seconds 140 --cells 3 --lost-cell 2` | 10,883 calls, 14% never answered | 51 |
| | 3902 | `--seconds 180`, one cell | 57,089 calls, 5% never answered | 110 |

## A second reading of the fault test's excuses

The two new excuses after a lost cell follow from `backup.md`: an erasure is called off, and with cell 0 any may lapse. But they excused more than it admits.

| It passed | Now |
|---|---|
| An erasure that had not happened, though its rules stayed ended. The complaint arises only if no rule lives, so that was the very case excused | Its lasting rules must be back, also for a second `rule.added` to be excused |
| A called-off erasure whose files were gone | They must be listed |
| Another cell's dataset that was seen erased just before cell 0 was lost, and came back | A breach |
| A 500 to a flood's call, outside the floods' own test | A breach. A run with no flood says so |

Each has a doctored record that passed before. Six kept records with a lost cell get the same verdicts as before, so this found no bug in Kestrel.

Still loose: one doubtful copy excuses all missing events of that file at that store. A collection with no rule's event is taken for the lost cell's.
