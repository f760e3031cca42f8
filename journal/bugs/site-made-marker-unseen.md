# A cluster counted as down while its redirector did not know of a server's marker

**Found by** an independent test of the fixes to XRootD clusters, by a model.

**How it showed.** A site made a new server's marker as the runbook says. When the older server went away, the store was down, though the new one was sound.

**Cause.** The marker was asked for only through the redirector. That remembers for `cms.fxhold`, 8 hours by default, that a server lacked a name, and hears of no `mkdir`.

**Fix.** If the redirector has not found the marker in 0.3 s, up to four servers that it names are asked directly (`ServerMarkers.shown`). Pings and checks share that.

**Not built.** Asking the servers on record. A redirector that had lost them all would then pass as sound, and its "not found" would in time be believed for every file.

**Cost.** Two to eight more requests for each look, while the redirector is wrong or the marker is gone.
The store now stays up beside a server that has lost its mount, so "not found" is believed for none of its files while a server that had the marker lacks it. After a replaced disk, repairs thus wait for the site's `mkdir` or for `declare-lost`.

**Test.** `tests/drivers/test_new_data_server.py`, `test_a_marker_that_the_redirector_has_not_heard_of_shows_the_mount`, and `tests/audit/test_write_offs.py`, `test_nothing_is_written_off_while_a_server_has_lost_its_marker`. Both were seen to fail without the fix.
