# An S3 audit never reports a key that ends in a space or has a control character

**Open.** No fix has been tried.

**Found by** an independent test of daily operations, by a model.

**Kind:** wrong answer. **Promises:** B10 (it does not miss files that exist), audit.md ("Never deleted" lists neither).

**Trigger:** Plain use. The bucket has unlisted objects whose keys end in a space or a carriage return, as a script fed from a Windows list leaves.

**Expected:** They show as dark, or the audit says that it left them out. **Got:** Beside two such objects, only a plain one shows, with no note. The dump counts the key with the space as "unlisted", and then drops it.

**Runs:** 2 of 2, and once on three cells. **Control:** Plain keys all show.

**Cause:** `storage/s3/listings.py:60` writes exact keys as lines of text, and silently leaves out those that fail `is_data_path`. `daemons/auditor/reading.py:65,157` then trims spaces and quotes, so the probe asks for another key. **Same mistake elsewhere:** Keys with `?`, `\` or `//` fail the same filter (not run).

**A fix to try:** Do not trim Kestrel's own listing. Count the skipped keys in the dump's note.

**Test.** `tests/known/field/bucket-audit-overlooks-odd-keys.py`, which is expected to fail.
