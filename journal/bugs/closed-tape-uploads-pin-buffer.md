# Uploads at a tape that was closed for writing were recalled and pinned in vain

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** Another account's recall of 8 files was unfinished after 300 s, against 3 s in the control.

**Cause.** An upload was recalled before the test of whether it might be copied, and a refusal left its request open.

**Fix.** The test comes first, and a refusal ends the request.

**Cost.** An upload that rests between two tries gives up its pin, and may need another recall.

**Test.** `test_an_upload_that_may_not_be_copied_is_not_recalled_and_gives_up_its_pin` in `tests/transfers/test_read_backs.py`.

**Tried, or left.** The rescue of a lost file still recalls at a closed store, since its reading may rule the bytes out.
