# Heirs, and one planner

**Status:** in use.

**Problem.** `--move-rules` replaced a rule's words by `--to`. After that nothing said which rules had asked for separate copies, so the code predicted collisions:
claims for data yet to come, rivals, departures, a sample of each rule's files and then a survey of all. Each wrong prediction got a guard, and seven bugs were still open, three of which cost a copy.
A placement's inputs were put together in four places, and a move's state was four flags.

**Choice.** No rule is reworded. A drained store gets heirs, and one check is made where the truth is known: under the file's hold, as the lock is made (`decisions/placing/company.py`).
A lock that fails stays unplaced, so the old copy stays. The planner asks the same question beforehand of the choices that it can see, which spares most second walks.

## What is checked
| Question | Options | Choice |
|---|---|---|
| Later files: may two rules share an heir? | If their words have any store in common | Too loose. Two rules for `B\|A` and `C\|A` have A in common, and would merge the copies for B and C |
| | If the other allows the store for which the heir stands | Chosen |
| A rule that is stated for the heir after the drain | Like any other | It would evict the moved rule from a copy that its owner can see there |
| | It may share | Chosen, but never for a subscription's rule, which nobody saw. New data still prefers two stores, as in 0.3 |
| Who shared the old copy, once the first has gone? | Keep its leaving lock until all have left | Exact, but the first rule's quota would then block the second for ever. Not built |
| | Its move from that store, and a copy or choice that is newer than the move | Chosen. Of a rule that left two stores at once nothing is assumed |
| A store that the rule's owner named | Never share there either | At first only a preference, since it blocks drains that 0.3 finishes. That [cost a copy unseen](bugs/k62-drain-merges-two-copies.md), so it binds now |
| After a clash | Give that one file another store | It would split a dataset unasked |
| | Bar the store for the dataset | The note must then be undone when the other rule ends or moves, and kept through an undo |
| | Note it as a preference, and check again with every lock | Chosen. A stale or lost note costs at most a walk |
| Heirs' heirs | Always | `--to type=disk` would lead to tape, once any disk had been drained to tape |
| | While too few stay, and those of heirs that the rule has used | Chosen |
| An heir that the rule excludes | Like any other, as 0.3's rewording did | The rule's words stay, so it would [say OK against them](bugs/rule-goes-to-excluded-heir.md) |
| | Not its heir | Chosen |
| Which rules have a store's heirs | All whose words match it | A rule for `continent=asia`, stated long after, [left Asia and said OK](bugs/later-rule-gets-old-heirs.md) |
| | Those worded before the heirs were named. A subscription's rules have [the age of its words](bugs/updated-subscription-gets-old-heirs.md) | Chosen |
| A locked rule at an heir, and a subscription's later rule there | They share | The subscription's owner would get a copy fewer, unseen |
| | The locked one is stuck, and keeps its copy | Chosen. It goes on once it is unlocked, or the other has ended |

## Moves
A move has a reason, the store that is left, the heirs that were used, and a state. They are kept in the rule's row, and a view lists them as rows.
A table of their own would need a join in every read of a rule, and a second statement after each wait for a rule's row, since a subquery does not see what the waited-for transaction wrote.
The heirs that were used are kept for each clause. For the whole rule, a tape clause could have taken a disk clause's heir.
They are also what lets a moved rule stay after `--cancel`, or after other heirs are named.

## The planner
`decisions/placing/planner.py` takes a snapshot and returns a plan, for a new rule, a change, a store's change, an undo, and datasets that join. It raises `Lacking` where it needs files or held bytes counted.
The snapshot holds values only, so its totals could be summed from several databases. Files that go alone are still chosen for under their holds, by the same `Placer`.

## The upgrade
Old words come from the expirer's `rule.changed` events, and are taken only if they and their heirs still allow all that the rule allows now. Of a removed store only the name is known,
so words that named it by an attribute are lost, and the rule means what it says.

## Numbers
`tests/catalogue/test_drains_against_model.py` with `DRAIN_SEEDS=50` runs 50 histories with few stores and 50 with plenty, and as many again with cancels. The table is of those without.

| Code | A copy merged unseen, of 100 | A rule unmet or a drain unfinished among plenty of stores, of 50 |
|---|---|---|
| Rewording | 1 | 7 |
| Heirs | 0 | 0 |

So that test finds the old merges only seldom, and the written cases in `test_later_data_stays_apart.py` carry most of the weight.

One run each on a busy machine, in CPU seconds of the one Python process: moving 305 rules on 200 files took 12.2 with rewording, and 6.4 with heirs under a profiler.
Stating 1,000 rules took 0.14 to 0.17, and 0.18 through the planner: its snapshot costs some 20 µs a rule.

## Wrong guesses
- The check was thought linear in a file's rules. It was so only for rules of the same text, and those 305 did not move in 90 s. Rules are now judged once for each meaning.
- The first random test found no merge in the old code at all. It drew the second drain evenly, and did not follow the choices made for empty datasets.
- A rule's move from the store seemed to prove that it had shared every dataset there. It may have had only another one there, so a placement now keeps the time of its choice.
- A very wide rule's totals count a leaving lock beside its successor. The other store then seemed full, and the rule settled for a shared copy. Room is not weighed in that try.
- The turn among moving rules looked like a part of the old guards. It also keeps two rules that leave a full store from counting on the same room.

## Limits
- Rules choose one after another, those with the least choice first. Only one that places each file alone [makes way](bugs/k53-order-of-heirs-sticks-rule.md) for a later one.
- Where a rule's empty datasets have over 50,000 choices of other rules between them, and it keeps all its data together, only those of the rules above it are looked at.
  For the rest, the words alone keep later files apart.
