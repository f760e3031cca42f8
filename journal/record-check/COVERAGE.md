# The recorded check

From a checkout's root, with its own Python:

    .venv/bin/python PATH/record/check.py            # the runs `three` and `one`, side by side
    .venv/bin/python PATH/record/check.py all        # all eight, about half an hour. Also --seed N, or runs by name
    .venv/bin/python PATH/record/checker.py FOLDER [--excused]   # judges a kept record again
    .venv/bin/python PATH/record/story.py FOLDER NAME            # all that happened to a file or rule

Exit 0 is no breach, 1 a breach, 2 a failed run. A record is kept only after 1 or 2. A seed fixes choices, not timing.
`0 of 0` means that a check had no case. `E10` lists logged errors as leads, and fails nothing.
It needs `cc`. Cuts need root and `nft` (`apt-get install nftables`); without them it says so and goes on.

| Run | Faults |
|---|---|
| `three` | Three cells of one node each: clocks, store faults, power cuts; cell 2 is lost and restored alone |
| `one` | One cell of three nodes: kills, pauses, cuts, clocks, sick disks, store faults, power cuts, floods; a take-over |

## Faults

| Kind | How |
|---|---|
| Processes, nodes, stores | Killed, paused, stopped, cut off. Nine store faults. Lost answers and late tries |
| Clocks (`machine.c`, preloaded) | One node, a whole cell, or all services: 4 s to 2 h off, or three times as fast. Not etcd's, the stores' or the system's |
| Catalogue disks (the same library) | Slow, hung, EIO, full: at `pwrite`, syncs and `statvfs` only, and not for etcd. Also an old or empty disk |
| Power cuts at stores | Two stores that state 6 s of settling lose the files of their last 4.5 s |
| Take-over | From the primary, with or without `--stopped-first`; or from a node that was away. Of some cells or all |
| Lost cell | Its backup stalls for seconds, and its disks go. `down`, `up`, `restore --cell`, audits, `recover`, resume, under load |
| Floods | 150 connections of large look-ups for 6 s |

One run draws only some of the kinds, and prints which. Vary the seed.

## Judged

Often only the main sentence of a promise is. Each check is named after its promises. New ones are in bold.

| Subject | Promises |
|---|---|
| The brief | B1 to B5, B8, B10, B12 **with clocks**; B6 and B7 at a small size |
| Replicas, uploads | R1, R2, R5, R6, R8, R9, R11, R12, UP3, **UP1, downloaded bytes** |
| Rules, quota | U1, U2, U4 to U7, U14 (**clauses' ends**), U15, U22, Q2 to Q4, Q6 |
| Deletion, audit | D1, **D2 (a settled witness)**, D5, D7, D8, D11 to D13, D16, A1, A8 |
| Stores | S2, S5 (capacity), S11, S12 |
| Cells, failover | CE1, CE4 to CE6, CE8, F1, F2, F9; **F4, F5, F8 (nothing lost, writes resume in 20 s, the node returns)** |
| **Clocks** | **CL2 and CE10: rules of 45 s, timed by the recorder** |
| **Take-over, restore** | **TO1 to TO5, RC1 to RC4, K1, K10, K11, K13, E2** |
| API, access | P1 to P4, P7, L1 (**also in a flood**), X2, X5 to X7 |
| Events, books | E1, E7, E8, WH1, WH3, WH4, US2, US4 |
| Real commands | C1, C3, C5, C11, UP13 |
| Only in that all comes right | U8 to U10, Q5, A2, A12, A14, WO1, WO2, S1, S7 to S9, HE1, HE5, RB1, LK4, AP2, AP3 |

Three gaps of an earlier checker are closed: `copies` alone needs the expirer's end of a clause; files of an "already exists" upload
count as confirmed; and a clause asks for its copy until it may end.

## What is excused

- After a take-over from the primary, no lost write is. After one from behind, or a restore, `doubts.py` excuses complaints that name something
  written in the lost seconds, and counts them. **That is coarse:** a bug on such a name can hide among them.
  Never excused: a deleted last copy, a lost confirmed file, the books, limits, `kestrel check`, coming to rest, other cells' members
  and rules, and an erasure on an order from before the loss.
- A wait may be 10 s short for each jump of a clock. So the undo window of 8 s is hardly judged near a jump.
- S5 leaves out abandoned copies that land after a cut from the stores, and copies of the lost seconds (see [the leads](../testing-after-0.4.md#leads)).
- Stalls do not count from a take-over until both replacements have joined.

## Runs on 19888496

The load average was 100 to 200 on 32 cores. The harness grew from run to run, and most verdicts are by a checker that was mended afterwards.
**The two default runs were made once each, one by one, and not again after the last edits.**

| Seed | Cells | Faults | Result |
|---|---|---|---|
| 1 | 3 | The old harness | Clean |
| 3, 7 | 1, 3 | Clocks, disks, power cuts | Late copies over a capacity, and the files that a suspended owner had erased, both now excused; clean |
| 2, 6, 8 | 3 | Lost cell 2, 1, 0 | Clean, but that the census of seed 2 missed a `spared` dataset |
| 4 | 3 | Take-over from the primaries | Clean |
| 5, 9 | 1, 3 | Take-over from behind | Forgotten copies over a capacity, 23 s without writes, and a withdrawn password that a grid file did not set. Seed 5's census missed a `spared` dataset too |
| 11 | 1 | `one`, 385 s | Clean |
| 12 | 3 | `three`, 503 s | **Fails Q6** (lead B), and logs lead A. Only the services' clock was really wrong: the library missed single-node cells. That is mended, and tried only on a shell |
| 13 | 1 | `one-restored` | One false alarm, mended: a bystander's rule was of the lost seconds |

## Not judged

S3 (OS), real storage servers, upgrades (G), browser login (LG, X8), import (IM), retirement (X10), the dashboard (E9), scale (B11), L2 to L12,
`restore --to` (K2 to K9, K12, K14 to K16, RC5), TO6 across a cut, CL1, CL3, CL4, one-way cuts, times (F3, UP2), guard copies (UP5, UP6), merged copies (HE3, RB4),
lapsing (D14), shares (S4, AP4, LK3), and every other id not named above. D10, AP1 and U11 have checks, but seldom a case. D16 has none in runs with a disaster.
CE2 and G4 need `load.py --also add_cell rolling`.
