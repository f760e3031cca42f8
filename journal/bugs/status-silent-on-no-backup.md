# The status did not say that the catalogue has no backup

**Found by** a model that reviewed the design.

**How it showed.** `kestrel up` makes none unless told, and the status said only "All is well".

**Cause.** Only a backup that was asked for was watched.

**Fix.** The status has `backed_up`, and the command prints a line. It is not among the problems, or every trial cluster would have one.

**Test.** `tests/operations/test_status.py`.
