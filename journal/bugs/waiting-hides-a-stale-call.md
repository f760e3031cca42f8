# A wait in line let a possibly stale write be relayed

**Found by** an independent test of lines and registrars, by a model.

**How it showed.** By reading. What a front reads within 2 s of a pause it must do itself, since only it can tell that the call may be stale. Such a call was relayed if it had waited in line until those 2 s were over.

**Cause.** The front looked at the time of relaying, not of reading.

**Fix.** It looks at the time of reading.

**Cost.** None.

**Test.** `tests/unit/test_siblings.py`, `test_what_was_read_just_after_a_pause_is_not_relayed_however_long_it_has_waited`, with the mutation `stale-call-is-relayed`.
