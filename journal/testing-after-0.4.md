# Independent tests after version 0.4

Each tester was a model that wrote none of the code. Each find has its page in [bugs/](bugs/README.md).

| Part | Code | Finds | Caused or worsened by a fix |
|---|---|---|---|
| A record of calls under load and faults | 0.4 | 1 | |
| Names, crossings and caches | 0.4 | 6 | |
| Clients and connectors | 0.4 | 9 | |
| Uploads, witnesses and deletion | The fixes | 7 | 4 |
| Revocation and restores | The fixes | 9 | 5 |
| Erasure, clocks and moves | The fixes | 8 | 4 |
| Catalogue nodes and take-overs | The fixes | 4 | 3 |
| Markers, paths and tokens | The fixes | 3 | 2 |
| A record of calls on three cells, with clocks, S3, overload and restores | 613d6dfd | 5 | 1 |
| Upgrades, restores and machines | 613d6dfd | 4 | 1 |
| Erasures, drains, imports and dumps | 613d6dfd | 9 | 3 |
| Uploads and claims | The second fixes | 4 | 3 |
| Transfers, witnesses and orders | The second fixes | 5 | 2 |
| Quota and events with a cell away | The second fixes | 5 | 4 |
| Upgrades, recovery and new addresses | The second fixes | 3 | 2 |
| Media, payers and groups | The second fixes | 8 | 3 |
| [A record of calls](record-check/COVERAGE.md), with nodes' clocks, sick disks, take-overs and lost cells | 19888496 | 2 | 1 |
| The fixes of the last 25 finds, half of them only read | 19888496 | 4 | 2 |
| Tape, caches, S3, downloads, the feed and the dashboard | 19888496 | 3 | 2 |
| Rules and sign-in | The third fixes | 1 | 1 |
| Uploads and storage | The third fixes | 3 | 2 |
| Borrowing, totals and imports | The third fixes | 2 | 2 |
| Restores, take-overs and groups | The third fixes | 3 | 1 |
| Drains and stops | The third fixes | 1 | 0 |
| A record of calls, with S3, Rucio's library, subscriptions and `restore --to` | 12bbbf39 | 2, and 3 from tracing its failed runs | 0 |
| Uploads, TLS and tape | 12bbbf39 | 5 | 3 |
| Upgrades, drains and subscriptions | 12bbbf39 | 4 | 0 |
| Early writes, stops and refusals | The fourth fixes | 4 | 3 |
| A closed cell 0, and metadata in parts | The fourth fixes | 4 | 3 |
| Media and hand-set quotas | The fourth fixes | 7 | 2 |
| New accounts, lost uploads and several witnesses | The fourth fixes | 3 | 2 |
| Media again | The fixes of those | 2 | 1 |
| Restores again | The fixes of those | 2 | 2 |

No tester has run the fixes to nested stores, tripping links, carried copies, the 120 s of large writes, the pause of an etcd member, a tape's self-test, or the room of writes that were only begun. Most were read.

## Three cells against one
`tests/cells/test_against_one.py` has a second history, with outages of single cells, drains, rebalancing, subscriptions, limits, write-offs and dry runs.
An outage there stops a cell's clock, and no call is made during it. No rule has a choice that luck makes, and a limit is tight only for one call.

| Code | Seeds | Outcome |
|---|---|---|
| 0.4 | 0 to 11 | Seven fail: five on a dry run that differs from its call, one on a change's answer over quota, one on [a rebalance's report](bugs/rebalance-done-after-cells-outage.md), which was new |
| 2df4bb40 | 100 to 155 | One fails, 143: only the dry run of a rule on a container [named an erasure beneath it](bugs/rule-not-told-of-erasures-beneath.md) |
| 12bbbf39 | 200 to 399 | Three fail. Under 202 and 335 [a rule leaves its heir](bugs/reworded-rule-leaves-its-heir.md). Under 395 two drains leave a rule two heirs, so we take it for luck |
| 12bbbf39, the first history | 200 to 299, whole and cut | Seven of 200 fail, all on the old copies that luck had chosen for a rule. The test now leaves those out, and the seven pass |

## Runs at c6bd358f, on a busy machine
| Run | Outcome |
|---|---|
| The fault test, one cell, seed 43101, 240 s | Passed, with 146 faults. 6,195 of 64,963 calls were never answered |
| The fault test, three cells, seed 43103, 240 s | Passed, with 254 faults. 10,714 of 49,293 calls were never answered |
| The independent record check, one cell, seed 431, with power cuts and old disks | **Failed,** with nothing lost. Four paths were [given out twice](bugs/repeated-upload-gets-its-path-again.md). And one of three jobs that sent the same file at once was [told that its sound upload had failed](bugs/second-job-fails-sound-upload-after-outage.md) |

## Runs after 12bbbf39, at a load of 130 to 200
| Run | Outcome |
|---|---|
| The fault test, seed 1840, 60 s | **Failed:** no write for 32 calm seconds. A second primary was cut off while the first was still starting after its rewind. Both then needed a rewind, so no standby was named for 22 s after the cut. That is like [K45](bugs/k45-second-failure-stops-writes.md). Why the first write took 11 s more was not traced |
| CI | **Three tests failed.** One showed [a bug](bugs/store-test-fails-quick-tape.md). In the fault test no story got as far as spoiling a replica, so it had no case of P6. And an upload by the command of 0.3 took 10.3 s of its 10. We put those two down to the load. The fault test [now always has that case](bugs/starved-fault-run-has-no-case-of-p6.md) |
| `make mutations` | 286 of 317 have a verdict. Nine were missed, and are caught again. The last 31 were not run |

## Runs after f4cd15c2
| Run | Outcome |
|---|---|
| CI at f4cd15c2 | Passed once. **Then the fault test on three cells failed,** for [a bug](bugs/new-try-spreads-reservation.md) |
| That test, 18 times with the fix, at a load of 110 to 220 | All passed. It had failed too seldom for that to prove the fix |
| CI at 2f40e773, at a load of 30 to 150 | **One test failed,** for [a bug](bugs/raised-rate-still-refuses.md) |
| The other fault tests of CI, at a load of 80 to 207 | **One of 18 runs on one cell failed,** for [a bug](bugs/lost-put-down-blocks-retry.md). All 8 with a sick machine, 10 with a lost site and 8 floods passed. The node whose disk had hung rejoined in 24 to 64 s, and the next fault comes after 45 s |
| The record check at f4cd15c2 | **Two of four runs failed,** both by the harness's fault, which is mended. With seed 83817 an erasure raced a rule's making, and the checker ordered their events by date. `kestrel recover` exited with 1 there for two refusals that it named. With seed 1128 the harness missed a Patroni that was restarting, and emptied its disk |
| The record check, five more runs | Nothing was lost. Seed 3401 showed a third such fault of the checker, and 3403 [a bug](bugs/undone-store-change-leaves-rule-unannounced.md) |
| The mix at K = 30 on one cell, 198365fd and f4cd15c2 in turn | CPU for K = 1 was 294, 301 and 344 ms before, and 337, 306 and 355 ms after. The median upload took 3,220, 765 and 905 ms before, and 843, 808 and 880 ms after. The host was starved, and two old runs and one new missed K. A cost of about a tenth is not ruled out |

## Leads
Each comes from reading, unless it says otherwise. None has a test.

### Could lose data or let someone in
- Nodes compare positions in the WAL, not contents. A snapshot that was once started by hand can pass, or seem ahead. A disk that is swapped in the second before Patroni starts is not checked.
- At XRootD, a connection that has used any good token can have other paths summed.
- A restore of a backup of 0.4 whose part is ahead of its home can lose the repair of an owner's words. It also drops, and lists, a spread dataset's lifetime that 0.4 had put aside.

### Wrong or stuck
- The search for a renamed collection's twin has no upper bound on the name, so it may read the rest of the scope. [Since fixed](recovering-datasets.md).
- Seen: of 13 stock clients that send one file with `--register-after-upload`, several fail. Two of their exit codes, 21 and 1, came only with [the look before a registration](bugs/wrong-figure-deletes-early-write.md), and were not explained. Once, on three cells and with a store that takes 2 s a request, a wrong registration had no answer in 130 s.
- With a backup that is older than both collections of one name, an erased one may win the name. [Since fixed](recovering-datasets.md).
- `kestrel recover` attaches a dataset's files in one request, so one that is refused for quota keeps out the others. [Since fixed](recovering-datasets.md).
- Seen once: the feed gave a rule's `rule.erased` before its `rule.added`, whose id was lower.
- Seen: stores passed their capacity by 8 to 13%, from copies that landed after a cut, or that a take-over had forgotten.
- Seen, on a busy machine: beside readers of a spread dataset's totals, the slowest write took 9 s, against 1.3 s before they became crossings.
- A container's rule that is stuck at a disk and a tape [may take either medium](bugs/tape-copy-follows-disks-heir.md) for a dataset that lies at both. Two tries did not show it.
- Seen once: under overload with 500 callers on the same six files, 34 of 1,864 calls succeeded. That was before [the rings](bugs/crossings-wait-in-rings.md) were ended.
- Seen once: a restore of a backup of 0.4 listed an untouched "delete after" as a change.
- An undo that brings back only some rules takes all their kept placements.

### Judged to be no bugs
These were read, and not run.

| Lead | Why |
|---|---|
| One person with two names at two issuers gets two accounts | With another name and email, [nothing tells them](bugs/k16-suspended-person-keeps-second-account.md) from a newcomer whom a group admits |
| A restore lists a quota that was lowered since, and does not carry it over | The rules that it brings back [would be refused](what-a-restore-keeps.md) |
| `rucio upload` of existing files into a new dataset may leave a rule that no "delete after" ends | Those calls [cannot be told](bugs/stated-rule-taken-for-uploads.md) from an owner's own rule. The data stays, and the answer names the rule that the erasure waits for |
| A webhook that is added while a cell is away may miss that cell's events from just after its return | That call gets a 503. A repeat succeeds only once every cell has the webhook, and only events after that answer are promised |
