# A second drain joins two rules for one store

**Found by** random histories with cancels, in 1 of 160.

**How it shows.** A rule for B has gone to D, and the drain is cancelled. A new rule for B makes a copy there. B is drained again, to `D|E`, and the new rule shares the copy at D. Two copies have become one, which is all that the rules' words ask.

**Cause.** A rule that has left B is taken to have shared the copy there with every rule that leaves B later.

**Status.** Fixed. What counts is whether the old rule had arrived when the present drain began: its move was done by then, or, for a rule that was
part of the way, the file's copies were made by then. The age of the move alone does not settle it: one that was cancelled before it arrived keeps its time
in the next drain, and that rule did share the copy. Nor does the time at which the heirs were named, since naming others begins no new drain.

**Test.** `tests/catalogue/test_back_from_heirs.py`.
