# Revising a rule in place, and reserving quota that is sure to fit

**Status:** in use. What a reservation covers has since been [narrowed](payers.md), and placement's draw now [belongs to the dataset](placing-together.md).

## Revising
Rucio moves a rule by making a child and expiring the parent, so ids change and both are charged. It never moves locks
when a store's attributes change, which leaves rules OK at stores outside their expression.

Our evaluator already worked each lock out from the current rule, and kept a replaced lock until the new copies existed.
So a revision is only a new plan and a walk. The plan is told what the account has paid at each store, which makes
"keep what fits" and "charge only what is new" the same code as for a new rule.

Two races needed closing:
- An evaluator that has read the old rule could spend the new reservation, which may be another account's, or place a
  newly linked dataset by the old expression. It now locks the rule's row and compares `updated_at` before it does either.
- Two changes that made the same rule at once hit the unique index, and gave a server error. We had not thought of it;
  the crash churn found it on its first run, in 3 of 4 seeds.

A later reading found five faults that no churn had shown. Each has a test that failed first.

| Fault | Change |
|---|---|
| A revision took the rule's stores as paid for, though files had come since and had no lock. It was accepted beyond the quota, and a stuck rule that was allowed a store with room stayed where it was | Under a limit, a stuck or pending rule's files are counted |
| A rule that is planned with no limit does not lock its account. A first limit and a second rule could pass it unseen: 120 bytes of 100 | Such a limit counts as a change of the grid, so planning pays nothing more |
| Placing a rule again went by totals alone. With shared files it stayed stuck though it fitted | If totals fail, up to 100,000 files are counted |
| Two datasets that were linked in one batch chose the same room, and one stayed stuck beside a free store | Each choice sees the batch's earlier ones |
| A late repeat of an ended rule made a new rule in its batch seem a duplicate | Repeats and twins are kept apart |

Left: a linked dataset reserves nothing, so a large one can still lose its room between batches, and is then stuck like one
that outgrew its quota. A first limit can also miss the one batch of locks that an evaluator is making for new files.

## Following stores
| Option | Verdict |
|---|---|
| Revise every affected rule in the store's own transaction | Unbounded: a store can be in millions of rules. Not built. |
| Judge each rule's stores against the grid whenever its state is read | A rule that places each file alone does not know its stores. Not built. |
| Record the store as it was, and sweep the rules by id | Chosen. |

The record also answers "is this rule in doubt?": it is, if the sweep has not passed it and the old store matched a
clause that the new one does not. So no rule is OK outside its expression even for the length of the sweep, and rules
that the change does not concern never flicker. A trigger writes the record, so no path that changes a store can forget.
Whoever chooses stores shares an advisory lock that the trigger takes, or a rule planned on the old grid could commit
behind the sweep. **Not measured:** the sweep over millions of rules. It takes one transaction for each affected rule.

## Grouping NONE
The first planner cut such a rule into 64 equal slices. With limits of 10 and 10 it accepted files of 15 and 5, and the
rule was then stuck, which breaks the promise on quotas. Totals cannot show that uneven files fit several limits.

| Option | Verdict |
|---|---|
| Slack of one largest file at each store | Needs a maximum, which sharded counters cannot keep through detaches, and refuses exact fits. |
| Always read the sizes and pack them | The acknowledgement grows with the rule. |
| Reserve everything at one set of stores, and pack only if that fails | Chosen. |

The reservation is a guarantee, not a destination: each file frees its share and then draws its stores, so the files
spread even under a limit that is exactly full. The price is that such a rule takes the account's lock for each batch
when its limits are finite. Packing is randomised largest-first, tried several times. On 75 random tight cases, 25 for each
grouping, with shared files, its verdict equals an exhaustive search's (`tests/catalogue/test_quota_promise.py`). It is
still a heuristic, and errs only by refusing.

## What a container of 25,000 datasets showed
All on a shared 32-core AMD EPYC VM.
- **We guessed that pinned index plans were safe. They were not.** Once one container had most of the links, the planner
  joined the recursive walk by comparing every DID with every link, and the call timed out. Forcing a look-up with
  `OFFSET 0` cured that, but the same statistics then sized a huge hash table for every walk: 70 ms for a dataset with no
  links at all, which each small rule would have paid. Reading the children into an array hides the statistics: 0.4 ms.
- Ranking every store for each dataset does not reach 1,000 stores. Ranking the stores that know the unit and a few
  weighted draws does, and falls back to all of them if the result has any drawback.

| Placing one unit, µs | 30 stores, 1 copy | 2 copies | 1,000 stores, 1 copy | 2 copies |
|---|---|---|---|---|
| Rank all | 50 | 121 | 1,513 | 4,278 |
| Shortlist | 21 | 51 | 22 | 44 |
