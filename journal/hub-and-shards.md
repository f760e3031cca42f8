# The seam between a hub and shards

**Status:** dropped for [cells](crossings.md), with `sides.toml` and `tests/seam`.

## The plan
A hub is to own people, stores, collections and their rules, and to write each change of policy to a numbered log. Each shard
owns the files whose names hash to it, and applies the log to a mirror. `catalogue/sides.toml` gives each table its side.

## What enforces it
Nine of the catalogue's ten packages formed one import cycle. They are now layers, held by import-linter.
`tests/seam` takes each statement's tables from the locks that PostgreSQL takes to plan it, and searches functions, triggers and
pieces of statements as text. It finds each transaction's statements from the names that the code mentions. Separate types for the
two sides' transactions were not built: the crossings below would each need an escape, and types cannot see into SQL.

It first found 38 crossings. Nine needed no common moment, and were divided.

## The work that is left
| What is to replace it | Crossings |
|---|---|
| The hub commits and logs it, and each shard does its part when it applies the entry. | `admin.handover._give_files`, `api.routes.names.did_metadata.change_metadata`, `erasure.erasing.SQL.erase_collections`, `lifecycle.collections._link`, `people.scopes.SQL.assign` |
| The hub plans from the shards' totals, and its entry carries the stores and each shard's quota. | `policy.evaluation._Coverage.record`, `policy.matching.make_rules`, `policy.revision._place_again`, `policy.rules._store` |
| Each shard keeps its own progress and reports it, and the hub acts on the reports. | `admin.draining.SQL.end_rests`, `admin.draining._step`, `audit.dark.seek_lost_files`, `policy.drift.pass_page`, `policy.progress.SQL.drop_ended` |
| It acts on an absence: the hub stops the thing from arising, asks every shard, and then decides. | `admin.draining.SQL.end_pass`, `audit.dark.SQL.review`, `erasure.erasing.SQL.finish`, `grid.store_removal.SQL.remove`, `grid.stores.save`, `lifecycle.collections.set_status` |
| Whole or not at all: each shard commits an intent, and one row at the hub says done or void. | `api.routes.names.dids._create`, `lifecycle.collections.detach`, `lifecycle.collections.sample`, `restoring.newer.fill` |
| A path that Kestrel did not write has one shard as its judge. | `audit.dark_verdicts.decide`, `lifecycle.adoption._admit`, `verification.adoption.adopt.register` |
| No promise rests on the hub's part, so it can be a transaction of its own. | `lifecycle.reports.suspect`, `lifecycle.transfers.advance` |

## What is not cut, and the test cannot see
- `dids`, `rules`, `erasures` and `metadata` hold rows of both sides. So ending a collection's rule, or a step of its erasure,
  crosses unseen. Those tables must be split.
- Sums over all files stay on the shards' side, and yet need every shard: a rule's state, quota, a store's room, listings.
  They need questions to all shards, and quota given out as allowances.
- Ids come from one sequence, names from one index, and the feed's cursor from one server. Advisory locks are not analysed.
- A listed crossing's callers are judged without it, and a function that arrives as an argument is not followed.
