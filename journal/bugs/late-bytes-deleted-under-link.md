# Bytes at a client's path were deleted from under a registered link

**Found by** a reading of the [last look](../last-look.md), by a model.

**How it showed.** Other bytes were written to a finished upload's path, and a link to them was registered. The reaper deleted its target.

**Cause.** Links were sought by the content of the file that the path was made for.

**Fix.** At a client's path they are sought by what lies there.

**Cost.** One more request for each failed or late upload, near stores that have adopted files.

**Test.** `tests/transfers/test_clients_paths.py`, `test_what_is_written_there_is_not_deleted_from_under_a_registered_link`.
