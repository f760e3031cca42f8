# With several cells, some figures were stale or partial

**Found by** a model that read the manual's limits and the journal against the promises.

**How it showed.** A spread collection's totals, and a dataset's at each store, could count half of a change that was made during the call.
`quota_left` in a rule's answer could be 2 s old. The dashboard's busiest rules and worst links were chosen among each cell's own.

**Cause.** Each part was read by itself, and a crossing's cells commit one after the other.

**Fix.** Totals are read in one crossing, which prepares nothing. [Two shared gates](../whole-answers.md) keep it apart from crossings that change members beneath it.
`quota_left` is read anew for each batch of answers, and the dashboard chooses from all cells.

**Cost.** An attachment or a detachment in several cells sends three more messages to each, and waits for readings of the collections above it. A reading tries again while such a change commits,
so behind a stranded branch it gets a 503. It also walks the collections beneath it twice. A batch of rules under a finite limit reads every cell.

**Test.** `tests/cells/test_totals.py`, and `tests/cells/test_as_on_one_cell.py` for the quota and the rules.
