# A cell that is added during a change of the database's password is silent

**Known issue (stuck or slow).** A cell that is added between steps 2 and 3 of a [change of the database's password](../../docs/deployment.md#rotation) is silent. Calls that need every cell fail until `kestrel upgrade` has run on each machine.

**Open.** No fix was tried.

**Found by** a tester, a model, on a real cluster.

**Cause.** `logins.admit` founds the cell with the new login alone, and running processes reach all cells with the one that they were started with.

**A likely fix.** Refuse a new cell while cell 0 still admits an earlier login.

**Test.** `tests/known/commands/cell-added-during-password-change-is-silent.py`.
