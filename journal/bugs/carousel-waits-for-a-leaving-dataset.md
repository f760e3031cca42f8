# A carousel waited without end for copies that a stuck rule kept

**Fixed.** It was never released.

**Found by** seed 9191 of the simulation on one cell, at `71a01961`.

**How it showed.** A [carousel](../../docs/carousels.md) did not end, though all its datasets had been skipped, since one stayed `leaving`. Nothing said why.

**Cause.** We first took the copy that was left for its file's last. It was one of two. Another rule asked for two copies and was stuck behind a drain, and a stuck rule spares as many as it asks for, wherever they are.
The carousel knew only of locks at its own store, and took that copy to be on its way out.

**Weighed.** Not to count such copies, like those that another rule has locked. But nobody pays for these, and one stuck rule on the whole container would have let the carousel fill the store.

**Fix.** They keep their room from the datasets that wait, and the dataset's note says so. Once none waits, as after `kestrel carousel stop`, the carousel ends without them.

**Test.** `test_copies_that_a_stuck_rule_keeps_hold_up_later_datasets_but_not_the_end`. The simulation now stops a carousel that gives this reason while datasets wait, and it must then end.
