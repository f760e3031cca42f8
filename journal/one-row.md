# One row a file

**Status:** in use since migration 0030. The loser, plain rows, is the parent of commit `df37443`.

## The problem
Replicas, locks and memberships were rows, and each of a file's eight or so steps read them all. With 200 rules of two
copies on a dataset, a mover's batch of 250 files read 100,000 rows, in a transaction that other accounts' copies shared.
Once [the evaluator was mended](crowds.md), those 200 rules were still not OK after 400 s. In the mix, reading files was
the largest statement, at a fifth of all statements' time.

[An earlier trial](packed-and-sharded.md) had found no clear gain in packing, and chose plain rows. It had not tried many rules.

## Options
| Option | Verdict |
|---|---|
| Pack only locks and datasets, and leave replicas as rows | Not built. It mends the crowds and disturbs less, but a reading still visits three tables |
| Sets of locks in a table of their own, shared by files | Not built. It would make a new rule cost nothing for each old one. But sets need collecting, and would have to follow a file to another shard |
| Pack everything into the file's row in `dids` | Not built. Files that change together lie on the same page, so most updates cannot stay there, and each would write the name index again. The earlier trial found it best when memory is short |
| JSON or MessagePack | Not built. JSON is as large as the rows were. SQL cannot read MessagePack, so the migration, the audit and `kestrel check` would have to pass every file through Python |
| **Fixed-width bytes in a narrow row of their own** (kept) | Python packs them with `struct`, and SQL views unpack them, so nearly all statements that only read stayed as they were |

The bytes of a set of locks are a dictionary's key. Equal sets are therefore decoded once in a process, and are one object, so comparing them is free.
An update sends NULL for what has not changed, and PostgreSQL then keeps a large value where it is.
A path that Kestrel did not choose and a cache's last use need indexes, and so have a side table, which is read only when a flag says so.
The column `task` was written and never read, and is gone.

## What it gains by itself
[replay.py](cheap-transactions/replay.py) runs the catalogue's side of the mix, with 240,000 files, on Python 3.14. The two
commits ran side by side, twice, on a busy VM. Figures are milliseconds of CPU for one second of K = 1, as Python + PostgreSQL.

| | Plain | Packed | Plain again | Packed again |
|---|---|---|---|---|
| Look-ups | 1.76 + 3.30 | 1.30 + 2.45 | 1.97 + 3.13 | 1.40 + 2.41 |
| Starting and finishing uploads | 3.38 + 3.70 | 3.07 + 3.23 | 3.12 + 3.21 | 3.07 + 3.18 |
| Making and releasing locks | 4.06 + 3.16 | 3.38 + 2.85 | 3.69 + 2.82 | 3.30 + 2.72 |
| Beginning and recording copies | 3.47 + 2.14 | 2.61 + 1.72 | 2.99 + 1.93 | 2.37 + 1.57 |
| Deciding and recording deletions | 1.92 + 1.21 | 1.66 + 1.20 | 1.85 + 1.16 | 1.64 + 1.22 |
| All, with rules | 15.6 + 14.9 | 13.0 + 12.8 | 14.7 + 13.6 | 12.8 + 12.5 |

That is 10 to 15% of the catalogue's side. The replay makes only 19 of the 35 deletions, and has no contention.
The gain is all in reading. Recording a deletion costs PostgreSQL more, since a row is rewritten where one was removed.

## What it costs
- **The hold is now the only protection against lost updates.** Two writers without it used to leave two wrong rows, and now
  the second restores the first's old state. The churn test gained a trigger that fails if a doomed replica ever revives.
- **SQL over the views is slow unless it is narrowed by file.** `min(file)` had to move to the table. A store's replicas are found by
  searching the bytes for its id before unpacking, but that still reads every file, as before.
- **A file with n rules is rewritten whole for each new one.** The evaluator takes pieces that name the same files together for that reason.
- **`kestrel check` unpacks every row.** It took 19.5 s for 2 million files on a busy VM, against 11 s for 1 million and 34 s for 5 million before.
  At first one invariant was quadratic, and took 51 s for 50,000 files: an EXISTS under an OR had relied on an index that is gone.
- The migration rewrites two tables in one transaction. `kestrel up` on 2 million files of release 0.1.0 took 25 s with all
  of this release's migrations, on a memory file system. The catalogue went from 854 to 583 bytes a file.

## What would reopen it
An index from store to files, which audits and drains need at real size, would be a second table to write with each replica.
If memory is short, as at 900 million files, a look-up's two tables may cost more than wide rows' writes.
