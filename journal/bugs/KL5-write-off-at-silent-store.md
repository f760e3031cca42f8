# Good bytes at a silent store could be written off a day after the loss

**Status:** fixed, since [a write-off destroys nothing](../write-offs.md). Its test is `test_good_bytes_come_back_from_a_store_that_was_wrongly_declared_dead`
in `tests/audit/test_write_offs.py`. The rest is as of before that.

**Found by:** the project's own review

**How it showed:** By reading: the day ran from the loss, so an old loss could be written off a second into an outage.

**Cause:** The age of the loss stood in for the store's answer.

**Fix:** Silence permits nothing. A store that shows its marker and fails for this one file is believed after an unbroken
`verify.patience`. A store that is drained as dead is still asked, and its good bytes refuse the write-off. What is left is a
silent store that an administrator has declared dead: nothing can tell that from a true death, and without it no dead store could
be removed.

**Cost:** A store that stays down must be drained with `--dead` before its sole copies can be written off.

**Test:** `tests/audit/test_write_offs.py`, `test_a_stores_silence_permits_no_write_off_until_it_is_declared_dead`. Seen to fail
without the fix. It has no script.
