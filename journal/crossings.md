# One transaction in several cells

**Status: in use by the cells' core.** [docs/cells.md](../docs/cells.md) has the protocol.

## The problem

One primary limits the whole cluster: on separate machines K stays at 50 to 100. So the catalogue becomes several databases, and the rare change
that concerns more than one must be whole or void through any crash. `postgres_fdw` is no use, since it reads a remote cell on one snapshot and so breaks
"hold, then look". That leaves PostgreSQL's two-phase commit, with the decision kept in one of the cells.

## Choices

**A crossing grows.** The first design named its cells in advance, and ran the work again in all of them when a trigger found that it had to. But the cells that
a change needs follow from what it reads under its locks, so the list would be a guess, with a check and a retry around it. With `tx.at(cell)` the work asks when it knows.
A cycle of waits between cells needs a transaction that holds in one and waits in another. That one has already called `at`, so only from then on need its waits be short.

**No void is stored.** The leader inserts its verdict before anyone prepares. A steward inserts the same key, which waits for the leader's transaction, and then rolls back.
If its insert went through, the leader can never commit. A trial that wrote the verdict last, and stored voids, let a paused process commit alone once the void had been tidied away.

**The leader is no prepared participant.** If it were, and committed last, a repeat would wait on its locks and need no `finish_crossings`. That costs two more
synchronous commits, and a cell that is away would hold the home's locks and its event feed. So a verdict lists its subjects, and a repeat finishes those that are left.

**Idle cells wait for 20 s.** One cell is idle while another plans, for up to 15 s. Pings from a second task would keep the limit of 3 s, but must share each connection
with code that uses savepoints. The price is that a process frozen in mid-crossing holds its locks for 20 s. Once the verdict is written the leader's limit is 3 s again,
so nothing stays prepared for longer.

**Other cells' connections are taken without queueing.** Two crossings in opposite directions could otherwise each hold the slot that the other waits for.

**Cells that were only read are prepared too.** Committing them plainly would be cheaper, but a lost connection would free their gates unseen before the leader commits.

## Cost

`crossings/cost.py` writes one row in each cell, 500 times, with three databases in one server and no standby. The machine's load was 60 on 32 cores, so trust the medians' ratio only.

| Cells | Median, ms | p99, ms |
|---|---|---|
| 1 | 0.9 | 15 |
| 2 | 3.1 | 36 |
| 3 | 4.3 | 56 |

A crossing waits for three synchronous commits in turn, whatever its number of cells. Cells are joined one after another, which is what the third adds.

## Traps

- A prepare or a leader's commit whose wait for the standby is cancelled reports success. For one cell it is enough to notice that when the connection is given back.
  A crossing must notice it before its next step, or it commits elsewhere on a decision that a failover can take back.
- A database that accepts no connections gave an internal error, and not a 503.
- Renaming a database to make it seem away does not work while it has a prepared transaction. A restore's swap will meet the same refusal, and must settle first.
