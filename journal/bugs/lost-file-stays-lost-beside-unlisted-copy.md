# A lost file stayed lost beside its unlisted copy, at a store that takes no writes

**Fixed.** Version 0.6 has the bug.

**Found by** a model that tested 0.6 on its own processes.

**How it showed.** A dump found the bytes, and nothing followed.

**Cause.** The path counted as handed to deletion, so the bytes had to be copied within the store first.

**Fix.** [Such a path is no longer spent](unlisted-path-cannot-be-registered-again.md), and is listed again where it lies.

**Cost.** None.

**Test.** `tests/audit/test_exclusive_stores.py`, `test_a_lost_file_comes_back_from_a_copy_that_was_only_unlisted`.
