# An upload that passed its check was reported as failed once its rule had moved it

**Found by:** an independent check of a record of clients' requests, by a model

**How it showed:** A rule was moved, or a store drained, while `kestrel upload` wrote its later files. The command exited with 1, and said that
the earlier ones had failed their check. They were available at the new store.

**Cause:** Once an attempt's own row had gone, the only evidence of its success was a replica at that store now. The wait of Rucio's client
had the same mistake.

**Fix:** An attempt's id has its time. Before `finish` says `failed`, it asks the file's history whether the file has been listed at that store
since then. If so, and it is now available elsewhere, the answer is `available`. Rucio's wait ends well for a file that is available anywhere.

**Cost:** A read more for each `failed`. An attempt that version 0.2 gave out has no time, and is judged as before.

**Test:** `tests/scenarios/test_moved_uploads.py`, and `tests/transfers/test_upload_safety.py`,
`test_rucios_wait_succeeds_for_a_file_that_has_moved_on_between_two_looks`. Both failed without the fix. The reproducing script exits 0, with `--drain` too.

**Rucio's claim** had the mistake too, as a lead of the same check suggested. One that came late, or was repeated after a 503, got "No upload is open".
It now succeeds if the file was listed at that store in the last hour, or while its open upload was checked, and is available elsewhere. A later claim is
still refused, since it names no attempt. The scenario's test has both cases, and failed without this.
