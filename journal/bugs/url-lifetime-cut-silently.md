# A signed URL's lifetime was cut without a word

**Found by** a model that replayed the calls of PanDA's pilot, which asks for 24 hours and got 6.

**Cause.** `api.url_life` is the limit, and no answer said that it had applied.

**Fix.** Each answer has the lifetime that was granted, and each API process logs a cut once. A refusal would fail every pilot. To grant more would pass a limit that an administrator set, on URLs that cannot be revoked.

**Cost.** The pilot reads no such field, so an operator must still raise the setting for long jobs.

**Test.** `tests/api/test_what_is_told.py`.
