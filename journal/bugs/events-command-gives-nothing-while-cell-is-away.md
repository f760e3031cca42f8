# While a cell was down, `kestrel events` withheld or skipped the other cells' events

**Found by** an independent test of connectors and readers, by a model.

**How it showed.** With a cursor it waited 60 s, printed nothing and kept its cursor. Under load it did not end. A `--follow` that was first started in the outage began at the cell's return, without saying so.

**Cause.** `more` stays true while a cell is silent, so the command read on until a 503, which dropped the table and the cursor. And `now` was asked for again until every cell answered.

**Fix.** A page has `awaits_cell` when only a silent cell may have more. There, or at a 503 after the first page, the command prints, saves and exits with 75. A follower without a cursor is refused with 75 at the first answer that a cell is away. If the whole API is away it still waits, and says that it will follow from the API's return.

**Cost.** A cell's failover can end either with 75, where they used to wait. [The refusal](new-follower-needs-every-cell.md) is a known issue.

**Not taken.** Beginning without the absent cell. Its place at that moment is unknown, and it may be committing while it is cut off. Its head on its return would skip events, and its first event would replay its whole history.

**Test.** `tests/cli/test_events_in_an_outage.py`.
