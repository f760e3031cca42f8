# At a nearly full cluster, a repeated upload went back to its dead data server

**Found by:** a trial of shared paths and dying data servers at XRootD 5.9.2, by a model

**How it showed:** After a data server had died in mid-upload, each repeat by either client failed, though another server was well.
And a job whose bytes another's refused PUT had deleted was told `pending`, so it waited and did not send them again. No job was told of success for bytes that were gone:
only the moved path is ever confirmed, and no client has a token for that.

**Cause:** Where room is short, a repeat gets the same path unless the store shows bytes there. A server that did not answer showed none, and the path's URLs are for that server alone. Rucio's client was also given any path that it had not yet written.
A claim asked the redirector for the missing file, which takes 5 s to deny one, and a claim waits 4 s.

**Fix:** A path whose server does not answer counts as spent. A claim asks the upload's own server, and fails at once if nothing is there.

**Cost:** If the store has no room for a second path, the repeat [takes the first one's](../held-attempts.md). Bytes at that path are unbooked until their server is back.

**Test:** `tests/scenarios/test_xrootd_upload_faults.py`. Without the fix both clients' repeats failed, and the claim was answered `pending`.
`test_a_repeat_with_no_room_of_its_own_takes_that_of_a_try_at_a_dead_server` has the full store.
