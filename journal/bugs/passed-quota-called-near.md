# A quota that was passed was called near its limit

**Found by** a model that tried the dashboard in Chromium.

**How it showed.** 6 MB against a limit of 0 B.

**Cause.** One wording served both.

**Fix.** The case says that it is over, and by what.

**Test.** `tests/unit/test_problems.py`, `test_a_quota_that_is_passed_is_not_called_near_its_limit`.
