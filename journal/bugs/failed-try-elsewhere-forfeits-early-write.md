# A failed try at one store made an early write at another impossible to register

**Fixed.**

**Found by:** an independent test of the last fixes to uploads, by a model

**How it showed:** `--no-register` wrote a file at B. A plain upload of it to A failed, and `add_replicas` at B was refused for good.

**Cause:** [A fix](no-register-cannot-be-registered-once-name-exists.md) gave the plain upload the early path's id. An id must never serve two files, so the path ended with the failed file.

**Fix:** That part of the fix is undone.

**Cost:** The milder bug that it cured is open again.

**Test:** `test_it_can_be_registered_though_a_try_at_another_store_has_failed`. It failed before.
