# At SeaweedFS, an upload whose PUT was sent twice was said not to have arrived

**Found by** an independent test of outside systems, by a model.

**How it showed.** The answer to a PUT was lost, and Rucio's client sent it again. The claim got "has not arrived", nothing was listed, and the write stayed unfinished.

**Cause.** We took a repeat to replace its part, as at AWS. SeaweedFS 4.18 lists every sending, so the parts came to twice the size.

**Fix.** `Writes.parts` keeps the latest of each number. Every reader of parts goes through it.

**Cost.** None.

**Test.** `tests/drivers/test_s3.py`, `test_a_part_that_is_sent_again_counts_once`. It failed without the fix.
