# Quota, room and slots over several cells

## The problem

Each cell counts only its own files. Left alone, three cells would each fill a whole limit, a whole store and all of a store's slots.
Asking all cells at each upload would undo the point of having them.

## Quota

Only the last option was built. The others were dropped by reasoning, and have no numbers.

| Option | Verdict |
|---|---|
| One counter in cell 0 | Every charge becomes a crossing with one cell |
| Plan against the cell's allowance, and borrow at a refusal | The planner does not only refuse. It quietly prefers another store, or packs differently, when quota seems short. A small allowance would change where data goes |
| Borrow in a transaction of its own, then repeat the work | Near a limit, two cells can take the allowance from each other between the two steps, for ever |
| Triggers that delete allowances when a limit or a store changes | Expressions are evaluated in Python. A trigger would have to drop them all at any change of an attribute |
| **Plan against the whole limit and the cell's own use. Judge the commit by the allowance, and borrow within the same crossing** | Chosen |

One cell's use is a lower bound. So a plan that passes the commit's check would have been made on the true use too. Every refusal is worded by `Budget._refusal`,
which raises `Uncounted` if it has only one cell's figures. That one place makes the API, the evaluator and subscriptions all count before they refuse.
The check travels with the commit, so the usual charge gains no round trip. The price is that work which must borrow runs twice, unless it took over 250 ms and so looked first.

The first design checked only charges. That is not exact: when another account's rule ends, the last copy falls to its owner with no charge, and a second cell could then
accept an upload that one catalogue refuses. So `Tx.flush` notes every gain, and any gain must fit. That also settled how allowances lapse. A row records its own stores and
whole, and binds for those until it is replaced. It may serve a charge only while they match the limit. A limit that is lifted and put back therefore finds rows that are still true.

A spread rule's cost is divided by where its unpaid bytes lie. That is exact when the files were counted, which they are whenever quota is tight. From totals it is in proportion.

## Room

A capacity is a fund like a limit, with minus the store as its payer. Its callers know beforehand how much they need, so they need no second try.

The design had a cache's share lowered below its use, so that its cell would evict. That needs a policy for shares, and a loop that obeys it. Instead the cell that lacks room asks
all for the age of their coldest replica, and evicts there in a crossing. The order is then nearly that of one catalogue. A cell's own replicas get a head start of a quarter,
so that cells of like age do not cross for each copy.

## Slots

The design gave each cell a share, to be divided again among its movers. With 2 slots, 30 cells and 3 movers each, both levels would need turns. So each mover holds its own share.
A slot counts as taken if it is granted, or was in the last answer fetched, or is reported in use. Without the second, a grant that is lowered twice before its holder
reports is given away while in use. Whoever renews does the dividing, so copies do not depend on one steward.

## What was run

On three cells in one server: 45 uploads race for room for 20, under a limit and under a capacity, and 20 get it. Random histories with changing limits give the same answers,
the same figures in refusals and the same use as on one cell. Their rules have no choice of stores, and stuck rules are freed before use is compared, since which file gets the last byte is luck.
Three cells' movers keep to 1 and to 2 slots. Thirty holders were run only against the pure function. Nothing was timed.

Two tests of store removal stopped forcing their race. Their upload was the account's first, so its commit lacked an allowance, and it ran again on the new grid. They now lend first.
