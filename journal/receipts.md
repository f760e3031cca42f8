# Receipts: a window counts only time in which an undo could commit

In 0.6 an API process's heartbeat in cell 0 stood for "owners can act". Three tests by a model each deleted a last copy while every undo got 503:
with a full disk, with no standby, and with the API cut off from one cell. The heartbeat needed no room, no standby and no other cell.

## The choice

An API process commits a trial in each cell through `Database.run`, as an undo would, and reads cell 0 and the directory with a fence. Only then does it note a receipt,
which lasts 10 s. Time without one is a silence, for which every window and lifetime already allowed.

These options were reasoned through, and not built:

| Option | Why not |
|---|---|
| The receipt is itself the fenced row | A commit that no standby confirms becomes visible when its wait is cancelled. It would also hold the clock's row meanwhile |
| Insert a row, to prove room | It fits into a page that is there |
| Truncate a table and fill it | It waits for every dump, and the block that it frees is the one that it needs |
| Withhold receipts after a `DiskFullError` | Other API processes have not seen the error, and something must still prove that there is room again |
| Use 0.6's columns in every cell | After going back to 0.6, nobody would renew them, and it would take those cells for away for good |

So the trial spills a megabyte into a temporary file. That needs no WAL and no state, and is deleted before it reaches the disk.

## Cost

Each cell has one such trial every 3 s, and cell 0 and each directory cell one fence for each cell. Each API process asks each cell about as often whether a receipt is due.
While the directory waits to be vouched for, all windows and lifetimes stand still.

## Not covered

`audit.grace` runs on the catalogue's clock alone. An API process that works but that users cannot reach still gives receipts. A cell that has never had one counts as reached.
