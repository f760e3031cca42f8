# `type = disk` was answered with advice that picks one store

**Found by** a model that tried the dashboard in Chromium.

**How it showed.** "No store can have type=true. Did you mean CHICAGO_DISK=true?" That was then accepted.

**Cause.** A key with no value means `key=true`, and was judged before the sign after it was read.

**Fix.** A key that is followed by `=`, `!` or `:` is refused with the spelling that works.

**Test.** `tests/unit/test_expressions.py`, `test_a_typo_is_refused`.
