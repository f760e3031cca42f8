# After its home was restored alone, a rule was both live and waiting

**Found by** a model that tested the work after release 0.6.

**How it showed.** Its denial succeeded, and did nothing.

**Cause.** The mending took the rule from another cell's part, and left the backup's request.

**Fix.** The mending deletes each request whose id a rule has had.

**Cost.** One pass over the requests.

**Test.** `tests/cells/test_mending_requests.py`
