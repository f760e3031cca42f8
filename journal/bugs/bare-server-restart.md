# Stopping a bare server to mend it had its sole copies taken for lost within a minute

**Found by** an independent test of the fixes to uploads and markers, by a model.

**How it showed.** With `verify.patience` at 180 s, they were unlisted 70 s after the server stopped answering.

**Cause.** While a server lacked its marker, no look was recorded. The next failure then counted that whole gap, up to two hours, as failing.

**Fix.** Each look beside a bare server is recorded, and adds no time.

**Cost.** A write for each such look.

**Test.** `test_time_beside_a_bare_server_does_not_use_up_the_patience` in `tests/audit/test_looks.py`.
