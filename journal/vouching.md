# The cells vouch for each start of a directory

## The problem

The directory is the only judge of who has a name. If all its disks are put back, it has forgotten the newer claims, and nothing on those disks shows that.
It then said "no such name" for data that other cells held, and gave the names out again. Four bugs came of it:
[denied names](bugs/put-back-directory-cell-denies-names.md), [twins](bugs/name-made-twice-hides-the-first.md), [uploads that joined the wrong twin](bugs/upload-joins-hidden-dataset.md), and [a process with no folder](bugs/container-trusts-put-back-cell-0.md).

Version 0.5 compared only cell 0, only when its machine started, and for at most 3 s, and the directory answered meanwhile. Each narrower gap needed another guard.

## The choice

A disk can only be put back while its server is down. So the default is turned round: **a server's start counts for nothing until it is listed in `starts`.**
Its id is `pg_postmaster_start_time()`, which no disk from before can hold. Until then `ask_directory` claims nothing, and a name that it lacks gets a 503. One that it has is answered, since a claim never changes.

| Part | How |
|---|---|
| Vouching | Each cell gives its newest 1,000 names for that directory cell, its newest rule ids that clients chose, its newest registered path at each store, and its revision. If one is missing, the directory's cell is closed until it is restored |
| Who does it | Each machine watches its own servers of cell 0 and the directory cells. A mending does it too, since no launcher may enter a closed cell |
| Standbys | A vouched primary lists a standby's start. That row reaches the standby only after all earlier WAL, so nobody need check that it streams |
| Claims under way | An answer names the start that gave it. Each cell first records the new start, under a lock that all makers of names share, and is read only then. So a name is either seen, or claimed again |
| A cell 0 from before the others | It knows of nobody to ask. Its machine writes the cells that it has seen into the server's settings at each start, and no serving process accepts a server that lists fewer |
| A new cell | Lists its own start as it joins, since it has forgotten nothing. One cell alone never asks the directory |

## What else was weighed

None of these was built.

| Option | Why not |
|---|---|
| Any process vouches when it meets the refusal | Hundreds would at once, and the standbys need a loop anyway |
| The stewards vouch | New names would depend on daemons that may be stopped on purpose |
| Claims that expire after some seconds | Each start would wait that long, and a suspended machine's clock stands still |
| A new era in the grid at each start, as a restore makes | A cell 0 that went back would make revisions, and so hide that it is behind |
| Fail a transaction whose claim is old | Its repeat brings the same claim. And a cell whose record of the start is stale would refuse all names, where now it only asks twice |
| A counter in the directory that all cells copy each second | It would close a cell that lost nothing, and miss the last second |
| Drop `KESTREL_JOINED_CELLS` | If cell 0's whole machine goes back, its folder does too. Then only the other machines' folders know |

## Wrong guesses

- The old comparison left out all names from before the last restore of *any* cell. A directory cell that went back past another cell's restore would have passed. Now only its own last restore counts.
- The newest 1,000 names do not do for several directory cells: a numbered series goes to one of them. The search goes on until it has 1,000 for the one in question.
- Names were taken to show every setback. But [a further replica's path](bugs/put-back-directory-forgets-paths.md) is claimed with no new name.
- One unknown name would have failed the whole batch of look-ups that it was in. Such calls now wait in a batch of their own.

## What it costs

- If all of a directory cell's servers restart while another cell is away, empty or closed, new names and 404s wait for that cell. So does a failover to a standby in its first fraction of a second.
- With several cells, each statement that makes names takes one more shared lock, and each machine asks its own directory servers once a second.

With a listed standby, a failover runs no vouching. In eight failovers of cell 0 at a load average of 50 to 200, two of them just after both standbys had started, none did.
New names paused for 1.9 to 3.8 s, and a bare commit for 1.7 to 3.2 s.

## What it cannot see

A snapshot that includes the server's memory goes on with the same start. And a cell that goes back loses its own newer files, as one cell alone does: a claim may have come to nothing, so the directory is no witness against it.
Nor does it see a setback that loses only the move of a path's claim between two cells.
If cell 0's whole machine goes back to before the others joined, a process with no folder and no `KESTREL_JOINED_CELLS` trusts it until its machine hears from another cell. All that either can see is the same as before an addition.

## Tests

`tests/cells/test_vouching.py` has random histories of snapshots, starts, frozen claims and absent cells. `tests/launcher/test_vouched_starts.py` puts real disks back, and fails over while a cell is frozen.
