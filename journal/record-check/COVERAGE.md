# The recorded check

From a checkout's root, with its own Python. `PATH` is this folder.

    .venv/bin/python PATH/check.py one       # one cell: `one-take-over` and `one-rewound`, side by side
    .venv/bin/python PATH/check.py three     # three cells: `three-lost-cell` and `three-sick`
    .venv/bin/python PATH/check.py all       # all ten, most of an hour. Or runs by name
    .venv/bin/python PATH/checker.py FOLDER [--excused]   # judges a kept record again
    .venv/bin/python PATH/story.py FOLDER NAME            # all that happened to a file or rule

Exit 0 is no breach, 1 a breach, 2 a failed run, or a load that did next to nothing. A record is kept only after 1 or 2.
Each call draws a new seed and prints it. `--seed N` fixes choices, not timing.
`0 of 0` means that a check had no case. `E10` lists logged errors as leads, and fails nothing.
It needs `cc`, and SeaweedFS, which the checkout's tests install from conda-forge. Cuts need root and `nft`; without them it says so and goes on.

[One limit](../bugs/restored-cell-passes-quota.md) has a check of its own, which fails if chance meets it. To pass it, add
`--allow Q6_restored_cell_passes_quota`.

| Run | Faults |
|---|---|
| `one-take-over` | Three nodes: kills, pauses, cuts, clocks, sick disks, store faults, power cuts, floods; a take-over |
| `one-rewound` | Three nodes: kills, pauses, cuts, store faults, power cuts; `restore --to` |
| `three-lost-cell` | One node a cell: clocks, store faults, power cuts; cell 2 is lost and restored alone |
| `three-sick` | Nine nodes: all faults but floods. No disaster, so nothing is excused |

## Faults

| Kind | How |
|---|---|
| Processes, nodes, stores | Killed, paused, stopped, cut off. Nine store faults. Lost answers and late tries |
| The S3 store (`bucket.py`) | Down; `SlowDown`; changes whose answers are lost; requests that are carried out seconds late |
| Clocks (`machine.c`, preloaded) | One node, a whole cell, or all services: 4 s to 2 h off, or three times as fast. Not etcd's, the stores' or the system's |
| Catalogue disks (the same library) | Slow, hung, EIO, full: at `pwrite`, syncs and `statvfs` only, and not for etcd. Also an old or empty disk |
| Power cuts at stores | Two stores that state 6 s of settling lose the files of their last 4.5 s |
| Take-over | From the primary, with or without `--stopped-first`; or from a node that was away. Of some cells or all |
| Lost cell | Its backup stalls for seconds, and its disks go. `down`, `up`, `restore --cell`, audits, `recover`, resume, under load |
| `restore --to` | Back over about 5 s of load. Only the probes work during the restore itself, and all of the load during `recover` |
| Floods | 150 connections of large look-ups for 6 s |

One run draws only some of the kinds, and prints which.

## Judged

Often only the main sentence of a promise is. Each check is named after its promises.

| Subject | Promises |
|---|---|
| The brief | B1 to B5, B8, B10, B12; B6 and B7 at a small size |
| Replicas, uploads | R1, R2, R5, R6, R8, R9, R11, R12, UP1, UP3, downloaded bytes |
| Rules, quota | U1, U2, U4 to U7, U14, U22, Q2 to Q4, Q6 |
| Subscriptions | U15, U21: three that stay, and others that are added, applied again and removed. A passing match counts, and a removed rule is not made again |
| Deletion, audit | D1, D2 (a settled witness, and none that had gone 15 s before), D5, D7, D8, D11 to D13, D16, A1, A8 |
| Stores | S2, S11, S12. Capacity (S5, UP10, CE5) at a disk, a cache and S3: by the stores' logs, and to the byte by `used_bytes` |
| S3 | OS1: it is a store in all other checks. OS2: a finished upload's URL is dead. OS3: no answer, event or log has the secret |
| Cells, failover | CE1, CE4 to CE6, CE8, F1, F2, F4, F5, F8, F9 |
| Clocks | CL2 and CE10: rules of 45 s, timed by the recorder |
| Take-over, restore | TO1 to TO5, RC1 to RC4, K1, K10, K11, K13, E2 |
| `restore --to` | K1 and RC5: the moment, to 0.2 s in each cell. K7: a suspension and old tokens. K8: an undo, saved files, a longer life. K9: a newer rule is listed. K11: newer files are back in their dataset |
| API, access | P1 to P4, P7, L1, X2, X5 to X7 |
| Events, books | E1, E7, E8, WH1, WH3, WH4, US2, US4 |
| Real commands | C1, C3, C5, C11, UP13; `rucio upload`, also with `--register-after-upload` and at S3, and `rucio download` |
| Rucio's library (`stock.py`) | C10: one world makes, attaches, detaches, closes, lists, and adds, changes and removes rules by it. All checks judge that |
| Only in that all comes right | U8 to U10, Q5, A2, A12, A14, WO1, WO2, S1, S7 to S9, HE1, HE5, RB1, LK4, AP2, AP3 |

The checker was tried on a clean record with planted faults: late bytes at S3, early deletions, rot, and a subscription's extra rule. It found each.

## What is excused

- After a take-over from the primary, no lost write is. After one from behind, or a restore, `doubts.py` excuses complaints that name something
  written in the lost seconds, and counts them. **That is coarse:** they are hundreds, and a bug on such a name can hide among them.
  Never excused: a deleted last copy, a lost confirmed file, the books, limits, `kestrel check`, coming to rest, other cells' members
  and rules, an erasure on an order from before the loss, and the checks of `restore --to`.
- A wait may be 10 s short for each jump of a clock. So the undo window of 8 s is hardly judged near a jump.
- S5 leaves out abandoned copies that land after a cut from the stores ([an open bug](../bugs/late-bytes-pass-capacity.md)), and copies of the lost seconds. `used_bytes` is not judged after those seconds.
- A replica that was hidden while the primary's clock was behind may stay hidden for as much longer. It then counts as being at its store.
- Stalls do not count from a take-over until both replacements have joined.
- A command's upload to S3 gets two tries and may fail, since that store may be full. A call that Rucio's client gave up may or may not have landed.

| The checker was wrong | Proof |
|---|---|
| A scope's usage counted a file for each dataset | accounting.md and the changelog now say once |
| A downtime held from its answer | It began 20 s later, by a fast primary's clock, as clocks.md says |
| A bystander's rule had to be OK, though its PUT was refused | The primary was 40 s behind, which is the URL's whole life here |
| A repeated dry run had to get its first answer | api.md says so only of a try that took effect |
| A call that got 401 at its first try had changed nothing | An upload's start had committed, and was waiting for S3 when its account was suspended |
| A file was erased only once, and a rule's last change stood | `restore --to` took both back |
| A guard copy came only at a command's start or end | It came 1 s after the PUT of a slow command |
| An event came no sooner than 2 s before its date, less the clock's error | After a jump ahead, dates are 10 s later than that ([a bug, since fixed](../bugs/stamps-after-jump-have-old-date.md)). So events that it had received by 19.3 s were taken to be from 24.6 s |
| A jump could shorten a lifetime only after its end | clocks.md lets it take 10 s from any wait that is running. It still counts only once for a lifetime and its window |
| A file was in its dataset at the erasure if it was at that event's earliest date | Its detaching got 200 later than that date, so the dataset was still there |
| A replica that was hidden for 8 s was back at the census | Its date was 3,008 s off by the primary's clock, and clocks.md says that it becomes a duration |
| Nothing changed between the count of usage and the census | An upload's spare copy of 6,040 bytes was deleted after the count, which was just that much higher. Only that exact difference passes |

## Runs on 12bbbf39

The load average was 80 to 180 on 32 cores. Some verdicts are by the checker as it was mended afterwards.

| Seed | Run | Result |
|---|---|---|
| 2501 | `three-lost-cell`, with the old load | Clean |
| 2502 | `one-take-over`, with the old load | **`lost-upload-takes-room-twice`** |
| 2503 | `three-rewound`, with load during the restore | Stopped by hand as too slow, and not judged |
| 2504 | One cell, no disaster | Clean |
| 2505 | `one-rewound` | Clean |
| 2506 | `three-sick`, 431 s; `three-lost-cell`, 612 s | Clean |
| 2507 | `three-rewound`, 518 s | Clean |
| 2508 | `one-take-over`, 374 s | Clean |
| 2508 | `one-rewound`, 340 s | **[`begun-write-takes-room-in-full-store`](../bugs/begun-write-takes-room-in-full-store.md)**, by `S5_UP10_CE5`. That check is unchanged, and still fails on this record |
| 2509 | `one-take-over`, 383 s | **[`stamps-after-jump-have-old-date`](../bugs/stamps-after-jump-have-old-date.md)**. Eight checks failed, as traced below. With the four mends above that concern clocks and erasures, none does |
| 2509 | `one-rewound` | Clean |

Only seed 2509 ran by `check.py one`, and with the final checker. The others were started by name, and `check.py three` was not run as such.

### Seed 2509
The cell's clock was 3,000 s behind from 9.9 to 16.9 s, and 40 s behind from 66.2 to 72.9 s. Nothing was lost, and nothing ended without an order.

| Checks | What happened |
|---|---|
| B2, B3_U7, F2_Q2 | Three rules were due at 18.6 to 19.0 s, and a dataset's window at 18.9 s. They ended between 16.9 and 19.3 s, so 2.1 s early at most, where the jump may take 10. Their events were misdated |
| D5, two files | Their dataset's erasure was ordered at 6.9 s, and its window was over at 14.9 s. They went with it, after 16.9 s. Its event was misdated |
| D5, a container | It got a lifetime of 20 s at 71.2 s. Its window began at 86.3 s, 4.9 s early by the second jump, and lasted 9.1 s |
| D7 | The file was detached at 175.3 s, and its dataset was erased at 178.7 s. A wrong clock nearby made 168.7 s that event's earliest date |
| F2, U1_U4, Q4 | One replica was hidden at 16.5 s, for 3,008 s by the primary's clock. It was still at its store, and in the books |

No check judges an event's date, so the mended checker passes that open bug. It still found five faults that were planted in this record:
a rule and a container that ended over 10 s early, and no call for the erasure, the detaching or the hiding.

## Runs on 96662594
By `check.py one --seed 2510`, at a load average of about 100.

| Run | Result |
|---|---|
| `one-take-over`, 416 s | Failed `Q4_Q6_US2` once, which the last mend above answers. That spare copy went 60 s after the file's last copy was made |
| `one-rewound`, 491 s | Clean. One lead from `E10`: matching a new collection hit the foreign key of a subscription that had gone, and was set aside |

## Not judged

Real WebDAV servers, S3 to S3, S3's dark and unfinished writes, OS4, OS5, upgrades (G), browser login (LG, X8), import (IM), retirement (X10), the dashboard (E9), scale (B11), L2 to L12,
K2 to K6, K12, K14 to K16, U16, U17, TO6 across a cut, CL1, CL3, CL4, one-way cuts, times (F3, UP2), guard copies (UP5, UP6), merged copies (HE3, RB4),
lapsing (D14), shares (S4, AP4, LK3), and every other id not named above. D10, AP1 and U11 have checks, but seldom a case. D16 has none in runs with a disaster.
CE2 and G4 need `load.py --also add_cell rolling`.
