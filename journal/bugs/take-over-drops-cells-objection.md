# A take-over did not say why it left a cell out

**Found by** an independent test of catalogue nodes, by a model, as a lead from reading.

**How it showed.** Cell 0 could be taken over, and cell 1 had a node that was up and ahead. The command said nothing of that node, so the operator could stop it or give it up.

**Cause.** Objections were shown only if no cell was left, and then only the first.

**Fix.** Each is shown with its cell before the question, and is among the notes.

**Cost.** None.

**Not taken.** Refusing for all cells. Each has its own best survivor, so no machine might be left that could take any over.

**Test.** `test_a_take_over_says_why_it_leaves_a_cell_out` in `tests/launcher/test_trusting_disks.py`.
