# A restored cluster confirmed a registration with no notice at any store

**Found by** an independent test of the fixes to claims, by a model.

**How it showed.** A was closed and its disk full, and B was down. A registration at A succeeded, and the old cluster's audit deleted the file. No release has it.

**Cause.** [The simpler claim](../markers.md#the-invariant) excused a closed store that refused the folder, and dropped the condition that another store has the notice.

**Fix.** That condition is back. Only in a grid with no writable store to claim is a denial alone enough. The marker that comes with the notice makes the verifier go on at the rest.

**Cost.** Such a registration waits while all writable stores are away.

**Test.** `tests/audit/test_claims_and_switches.py`, `test_a_store_that_refuses_its_notice_takes_no_file_until_another_has_one`.
