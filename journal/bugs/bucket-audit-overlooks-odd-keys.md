# An S3 audit never reported a key that ends in a space or has a control character

**Found by** an independent test of daily operations, by a model.

**How it showed.** Beside two such objects, only a plain one showed, with no note.

**Cause.** The listing left out odd keys, and the reader trimmed others into keys that do not exist. The judge dropped odd paths of any site's dump without a word too.

**Fix.** The listing escapes what a line would change. The judge counts each unlisted path that it will not treat as dark in the dump's note, with an example.

**Cost.** None. Such files are still never deleted.

**Test.** `tests/drivers/test_s3_main_job.py`, `test_its_dump_tells_of_all_that_it_leaves_alone`. It failed without the fix.
