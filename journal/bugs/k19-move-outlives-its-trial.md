# A store seals by a move on a trial that may be an hour old

**Open.**

**Found by:** a reading of the manual, by a model

**How it showed:** A stand-in that serves open files, and is still taken to move safely, lets a held write grow after its file was listed.

**Cause:** Only the trial shows that a check cannot pass an open file. It is made every hour, or every day at tape.

**Fix:** None was found. It needs both a change at the site and an uploader who spoils its own file.

**Not taken:** These were weighed, and not built. A trial after each move costs each upload some seconds and 6 MB. A look before the move does not help, since the writer can begin anew between the two. We know of no answer of XRootD's that shows a restart. Sealing by a copy is safe, and `--seal copy` chooses it, at twice the writing.

**Test:** `tests/transfers/test_clients_paths.py`, `test_a_held_write_cannot_change_a_file_at_a_store_that_has_changed_since_its_trial`, an expected failure.
