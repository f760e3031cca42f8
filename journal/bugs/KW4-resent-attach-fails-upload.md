# Rucio's client reports a whole upload as failed if the answer to its attach is lost

**Found by:** the project's own tests

**How it showed:** The client resends the attach, gets `FileAlreadyExists`, and counts the file as failed. Nothing is lost.

**Cause:** A repeated attach is an error, as in Rucio.

**Fix:** The record of signed URLs has the file's datasets at its upload. An attach of one file by that account succeeds again if that dataset
is the only one that the file has joined since, or [had it already](rucio-repeat-fails-its-attach.md). Any other repeated attach is still an error.

**Cost:** For a day, a script that repeats that very attach gets a success, where Rucio gives `FileAlreadyExists`. Its request is the same, byte for byte.

**Test:** `tests/rucio/test_lost_answers.py`, `test_an_upload_succeeds_although_the_answer_to_its_attachment_is_lost`. It failed without the fix.
It runs the Python class and the command, which logs the cut connection as an error whatever the server does.
