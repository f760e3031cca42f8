# A file whose registration was refused early was deleted as dark

**Found by:** an independent test of the connectors, by a model

**How it showed:** Its name had a `+`, or its dataset's rule was refused. Two dumps later its only copy went, with no approval.

**Cause:** Only refusals from the check onwards were noted.

**Fix:** Both routes note any refusal, as does a batch that is refused whole. `kestrel register` tells the server when it stops
short, by the new field `refused`.

**Cost:** More dark files wait for an operator. A command that cannot reach the server notes nothing.

**Test:** `tests/audit/test_adoption.py`, `test_a_refusal_that_comes_before_the_check_keeps_dark_files_too`. Seen to fail without
the fix. The reproducing script is clean. Its store is quiet, so the fix of `known-N9-one-list-twice` alone would now hold the file. A
copy in which each dump shows a new replica is clean too.
