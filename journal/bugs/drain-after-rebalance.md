# A drain after a rebalance seemed to merge two copies

**Not a bug.**

**Found by:** a model, while it built rebalancing

**How it showed:** One rule asks for a copy at `B|D`, and another for one at `C|D`. `B` is rebalanced to `D`, and `C` is drained. Both rules are then OK with one copy, at `D`.

**Cause:** Each rule has the one copy that it states, and the second has no other store. That is [what drains do](../../docs/stores.md#heirs) at a store that a rule names itself, however the first copy got there.

We tried 11 arrangements, each with the rebalance only chosen, locked, and over.

| The rule at the drained store | Ends with |
|---|---|
| Names a further store, or has a further heir | Two copies. Also if it is on another dataset with the same file, or places each file alone |
| Has only an heir, where the other copy went | Two copies. It is stuck, and its old one stays |
| Is the rebalanced rule, with two copies or two clauses | Two copies. One goes back to the rebalanced store |
| Names no other store than that of the other copy | One copy, shared |

No rule was OK with fewer copies than it states.

**Test:** `tests/catalogue/test_drain_after_rebalance.py` keeps one case of each of the first three rows. It has never failed.
