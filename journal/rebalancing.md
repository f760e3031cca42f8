# Rebalancing, weights and pauses

**Status:** in use. Only the chosen options were built, so the others have no numbers.

## The problem
In an operator's trial of 0.3, by a model, a store at 140% of its capacity only gave a warning, though its rules allowed another. Two activities of one account got 97 and 105 files whatever their priorities, and nothing could be paused.

## Rebalancing
| Question | Options | Choice |
|---|---|---|
| How a rule moves | A child rule with narrower words, as in Rucio | Rewording is what [heirs](heirs.md) did away with |
| | Have each rule avoid the store, and plan it again | A container's rule would move all its datasets, rules that shared a copy could part, and no dry run could say where |
| | Swap one store in the chosen placements, and record a move | Chosen. The evaluator's leaving locks already copy before they delete |
| What moves together | The rules on one dataset | A rule on a container or on an overlapping dataset would keep the old copy, and nothing be freed |
| | Whatever the files' locks tie together | Chosen. Files with the same locks and datasets are counted as one lot, so shared bytes count once |
| Progress | A counter in the move | It would drift when a rule ends or a dataset grows |
| | Count the files again | Chosen. The command asks less often as that takes longer |

The whole plan is made before anything is written, so a refusal changes nothing. It is then written twenty bundles at a time: one transaction would hold thousands of rules in every cell.

## Weights
A level above the accounts would let a user who invents ten activities take ten shares. A level beneath them would not lift an export above other accounts' work.
So only an activity that an operator has weighted leaves its account's share, and with no weights nothing changes. The achieved shares are read from the links' totals.

Between two links to one store, weights of 4 and 1 first got 347 and 313 simulated copies. Each link left the same part of the slots to newcomers, and the lighter share took those.
Accounts' shares went through the same code. A share now gives way while a heavier one is being turned away at that store.

## Pauses
A pause is an obstacle in the mover, which reads rules' terms every second anyway, so a copy pays nothing for it. Repairs go on: a forgotten pause must not cost a file.
