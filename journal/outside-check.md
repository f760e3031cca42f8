# The promises, and a second check of them

The [fault test](fault-testing.md) grew with the code, and knows nothing of rebalancing, hops, paused rules, accounting or adding a cell.
So a model that wrote none of Kestrel listed the promises, and wrote `tests/outside/` from the manual.

Its client is plain HTTP. It numbers its tries, and throws 3% of the answers away. Two threads kill or pause one process each: a front, the registrar, a PostgreSQL or a daemon.
A third makes stores fail. The record has each call, each write and deletion at the stores, and their bytes at the end. The checks read nothing else.
`test_checks.py` doctors a record for each check.

## What is promised

| From | Promise | How this checks it |
|---|---|---|
| Brief | Only verified replicas are listed and read | Each listed path had the right bytes during the call, and is no client's path. Reads are summed. No wrong bytes are sent |
| Brief | An acknowledged rule survives, and is shown | Every answer on progress. A removed or refused one is not shown |
| Brief | A rule is met in the end, and never OK before | At each OK, every confirmed file is at enough allowed stores. All are OK within 150 s of the last fault |
| Brief | No locked or last copy is deleted | Each deletion leaves an undamaged copy, and enough for each rule that was seen complete |
| Brief | A lost replica is copied again | Those that power cuts take, once a reader reports them |
| Brief | Dark files need two dumps | Not |
| Brief | A rule beyond quota is refused | One limit across the cells: the accepted fit, and no refused one would |
| Brief | Scale: giant rules, stale dumps, no starving | Not |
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
| `rules.md`, `sentences.md`, `metadata.md` | Lifetimes, changes, locks, sentences, containers, subscriptions | Not |
| `erasure.md`, `audit.md`, `transfers.md`, `stores.md` | Erasure and undo, write-offs, tape, caches, capacity, drains, downtimes | Not |
| `backup.md`, `upgrading.md`, `clocks.md` | Restores, upgrades, wrong clocks | Not |
| `access.md`, `rucio.md`, `client.md`, `adoption.md` | Rights, revocation, overload, the clients, the import | Not |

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
