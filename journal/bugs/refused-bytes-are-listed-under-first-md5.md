# Bytes that were refused for their MD5 are listed as the file

**Fixed.**

**Found by:** an independent test of uploads, by a model

**How it showed:** After an interrupted `kestrel upload`, Rucio's client sent an edit. It was refused, and then listed.

**Cause:** It was given the other client's attempt, whose MD5 was not read since that attempt had registered the file.

**Fix:** An attempt says which client it was opened for. One that is asked for by name is never trusted as the first.

**Cost:** Each upload by Rucio's client is read for its MD5.

**Test:** `tests/rucio/test_own_bytes.py`, `test_an_edit_does_not_pass_on_the_word_of_an_upload_that_was_interrupted`. It failed without the fix.
