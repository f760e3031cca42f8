# Luck that belongs to the dataset, and leaving a full store

**Status:** in use, in `decisions/placing/placement.py` and `catalogue/policy/crowding.py`.

## Three copies where two were asked
A subscription for two tape copies matched a container and its datasets, and 4 of 6 datasets got three. Each rule drew its
stores while the dataset was empty, so neither had replicas to follow.

| Option | Verdict |
|---|---|
| Read the other rules' choices when planning | It walks up from every dataset of a container, costs rules squared on one dataset, and misses a rule in a concurrent transaction |
| Choose only when the first file comes | A new rule's answer would name no stores, and every first upload would pay for a plan |
| Seed the draw with the rule's DID, account and clauses | Dry runs match, but a container's rule and a dataset's still differ |
| Make the draw a hash of the dataset and the store | Chosen. It needs no statement and no coordination, and dry runs match too |

The hash alone is not enough. The later rule sees the uploaded replicas, which outrank luck. So the evaluator, which has the
covering rules in hand anyway, also prefers the stores that they chose. Packing under a tight quota relied on fresh luck for each
try, so it now asks for a new round. An empty container with grouping `ALL` has no dataset to hash, and draws at random.

Two rules can still differ if a store's health or room changes between them and the second is stated on the dataset itself
before any copy has arrived. That costs a copy, and breaks nothing. [A later fix](bugs/KW10-same-rules-differ.md) ended this.

## Stuck for good at a full store
"One copy at A or B", with A 98% full, chose A for empty datasets and stayed stuck. Preferring stores with 5% of headroom makes
that rare, but is no cure, since any open dataset can outgrow any store. So the evaluator looks every 2 s for copies that wait at
a full store, and places their rules again, avoiding it.

Avoiding A alone would send the dataset to a B that is just as full, and then back. So whenever stores are avoided, one with no
room for the dataset counts as avoided too, and the rule stays where it is. Tries rest from 5 s up to 10 minutes. Queued
deletions count as room for an hour, so that a busy store does not shed a large dataset over a brief squeeze.

A dataset moves whole, so one that is larger than the room at every store stays stuck even if the rooms add up to enough.
Datasets of one rule are each compared with the same free space, so together they can overfill the new store and move again.
