# A machine's start died if another cell had yet to admit the new password

**Found by** CI, once: all machines of two cells started together after `kestrel rotate database-password`, and one ended with "password authentication failed". No release had it.

**Cause.** Cell 0's machine has the other cells vouch for its start. It signed in to cell 1 with the new login, before that cell's machine had admitted it. A cell that is away is tried again, but a refused login was no outage, so it ended the start.
An operator who had missed `--admit` on one cell would have met it every time.

**Fix.** A refused login at another cell counts as that cell being away, in the one place where connections to other cells are opened. With several nodes it already looked so. A refusal by a process's own cell is still an error.

**Test.** `test_a_cell_that_has_yet_to_admit_the_new_password_counts_as_away`, in `tests/launcher/test_routine_care.py`, forces the order, and fails without the fix.
