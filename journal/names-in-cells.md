# Taking names, uploads and listings to their cells

Every route about names read or wrote cell 0. With several cells, each has to find its cells, stay merged with other calls, and keep
"all or nothing" and "acts once". The options below were weighed by counting round trips and by tests. None was timed.

## Which cell leads an attachment

| Option | For | Against |
|---|---|---|
| The parent's home, as the core did at first | One rule for all changes of a collection | Rucio's client attaches after each upload. With the file in another cell, each would be a two-phase commit, and would stop with the home |
| The members' cell if the parent has a part there, else the home | Local when it can be | The choice changes between two tries of one call, so they would not meet, and a late try could undo a detachment |
| **The first member's cell, always** | Local when it can be, and a name's cell never changes | The home is reached from a part when a new part is needed |

The batch first tries the plain attachment there. Only if that misses the parent does the call cross, by itself. So no list of parts is cached.
A test counts: an upload and an attachment into an existing part, and a new dataset, take three statements in the directory and no prepared transaction.
A look-up with a hint takes none, and 50 claims that arrive together take one.

Three holes came from reasoning about this. Each has a test that fails without its check.

1. The leading name may have no cell yet. Its refusal then shuts earlier tries out of every cell, since the name may later be born in any.
2. It may be born between the directory's answer and the transaction. The work would find it and commit, but its try would be noted in cell 0, where
   no repeat looks. So the transaction asks again at its end, and starts anew in the right cell. A process that has not heard of the cells does the same.
3. One call may link A under B in one cell, and B under A in another. Parts get new links only before the commit, so neither cell saw the cycle.
   The links of each cell are now sent before the next cell's are made.

## Reading a spread collection

Reading all parts in one crossing, with their gates held, would give totals of nearly one instant. It would also cost a two-phase commit for each read, and hold up changes.
Plain reads side by side cost neither. But a crossing can stay prepared in a cell for seconds after its leader has committed, and a reader then counted 4 files of 5.
So an attachment to several cells takes the gate that `following` takes, and a reader passes that gate in each part first. What is left is a change
that is made wholly during the call, which paged listings have always allowed.

Completeness cannot be added up from each cell's count of complete datasets, since a spread dataset would count once for each part. Sending every dataset's row would not
do for a container of a million. So a cell sums those that it has alone, and lists only the spread ones.

## Searching

Each cell runs the same statement and the pages are merged by name. A collection's metadata is at its home, so only the home lists it. That also suits recursive searches,
since a member's home has every container above it. No cell can judge a spread collection's totals. It lets such a row pass with the numbers of the alternatives
that it meets otherwise, and the sums decide. Rucio's client searches for every name that it downloads, so a search for whole names asks only their cells.

## What went wrong

A call's cell defaults to 0, and one write was left so: the note that a URL had been signed. No statement failed. The stock client's tests on three cells showed it,
as an erasure that a new upload did not call off.
