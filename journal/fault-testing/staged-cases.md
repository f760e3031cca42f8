# Staged cases

**The problem.** The fault test passed at `198365fd` (0.4), where independent tests then found 192 bugs. Its drawn faults last 25 s at most, meet stories by chance,
and never put two catalogue machines in different states. Its rot was always reported, on disk, and its drains met no rebalance or link.

**The choice.** Adding kinds to the menus would change every seed's schedule, and chance would still seldom give five steps in order.
So a [case](../../docs/testing.md#staged-cases) has a fixed script in place of the drawn faults, under the same load and checker.
A case sees only the order that was scripted: drawn faults are not mixed in.

## Outcomes

A model wrote the cases from the testers' scripts, and ran them. The machine had 32 cores, at a load of 80 to 240.
For 0.4, the command was run from this tree with the Python of a checkout of `198365fd`.

| Case | On 0.4 | The bug | On the new code |
|---|---|---|---|
| `part-away` | **Fails.** 2 of 6 undos were refused as too late. Its 5 extensions worked | [The window ran on](../bugs/window-runs-while-part-is-away.md) | Passed, with 15 undos and extensions |
| `cell-0-away` | **Fails.** 4 of 8 undos and 4 of 8 extensions came too late | [The window](../bugs/window-runs-while-cell-0-is-down.md) and [the lifetime](../bugs/lifetime-runs-while-cell-is-away.md) ran on | Passed |
| `busy-store` | **Fails.** 16 of 16 copies and 12 of 16 deletions waited | The [source](../bugs/busy-source-is-never-left.md) and the [witness](../bugs/busy-witness-holds-up-deletions.md) were never left | **Failed 2 of 3**, for another reason. After a fix it passed 3 of 3 |
| `rot` | **Fails.** Four rotten tape copies were never replaced, and two files were lost | One was [listed again unread](../bugs/rotten-tape-copy-is-listed-again.md), or [never read](../bugs/failing-tape-copy-stays-listed.md) | Passed 4 of 4 |
| `replacement-first` | **Fails.** 838 times an answer lacked an acknowledged file, and five files were lost. The sound node was rewound, and the run broke off | [The replacement voted](../bugs/replacement-votes-with-stale-node.md) | Passed 4 of 4 |
| `old-disk-with-backup` | **Fails**, twice. The old disk led, with corrupt indexes. In one run 1,117 calls got 500, and 680 times an acknowledged rule was missing | [It rejoined with a hole](../bugs/old-primary-disk-rejoins-with-a-hole.md) | Passed once, and **failed twice** for another reason, with nothing lost. After a fix it passed its one run |
| `drains` | **Fails**, twice. All 15 files went from two copies to one, and a rebalance never finished | [Merged copies](../bugs/k62-drain-merges-two-copies.md), and [a closed link](../bugs/rebalance-over-closed-link-sticks-rule.md) | Passed 3 of 3 |

The new code in the table is `2f4a82bb` or earlier. At `12bbbf39` each case ran once: six passed, and `old-disk-with-backup` failed as below. `make faults` runs no case.

## What failed on the new code

- **`busy-store`: over 80 rules were not OK in the end.** They waited for uploads that [were checked many times over](../bugs/busy-store-multiplies-upload-checks.md).
- **`old-disk-with-backup`: 30 changes of accounts got no answer for a minute, while other writes did.** They had piled up in an outage of 50 s. Each locks the table of accounts, and their locks' holders were other API calls.
  Two or three new accounts were made a second, about as many as were asked for, so the backlog lasted two minutes. A second run failed alike. New accounts [no longer take that lock](../bugs/account-changes-starve-after-outage.md).
- **The last runs of `drains`, `rot` and `replacement-first`, after `867bc7fc`: a rule for `OLD|TAPE` stayed stuck in a drain.** The usual load states it. A drain no longer moves a disk copy to a tape that the rule allows, and the checker demands that it finish. The third run was cut short.
  At a load of about 150, `rot` also had one change of an account unanswered, and `replacement-first` took no write for 35 calm seconds. That was not traced.

## What was wrong in the cases

- **A rebalance need not stay done.** One run of `drains` asked twice. A drain had sent files back, so it was done, and a second drain then made them leave. It is now judged after both drains. Two runs had passed before that change.
- **The outages first met their stories by luck.** Homes were random, and the waits began 6 s before the outage, so on a starved machine few were judged. Three such runs lacked a judged lifetime, and one of them found nothing on 0.4.
  The others found the bug on 0.4, and none on the new code. The table has the runs with both homes and 20 s.
- Two first tries broke off in their set-up: an upload was not repeated, and a statement lacked its privilege.
