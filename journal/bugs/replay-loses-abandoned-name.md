# The events of an upload that never arrived lost their `did` in a replay

**Found by:** an independent check of a record of clients' requests, by a model

**How it showed:** `replica.deleted` had its `did` when read live, and null later, with no name in `detail`.

**Cause:** Names were looked up in the file's row, which goes with its last leftover.

**Fix:** A file with no row is named from its `file.abandoned` event, for events of every kind. An event that outlives that one, at the very
end of `history.keep`, has no name.

**Cost:** One look at the history for each such file in a page.

**Test:** `tests/transfers/test_upload_events.py`, `test_a_replay_names_a_file_that_never_arrived`, which failed without the fix.
