# A take-over revives root's former password

**Known issue (loss).** If the survivor of a [take-over](../../docs/lost-site.md) lacks a change of root's password, the former one works again. Change it again at once.

**Open.**

**Found by:** an independent test of restores, take-overs and access, by a model

**How it showed:** Root's password was changed while the third node was away, and that node then took over. The former password signed in as an administrator, and the present one did not.

**Cause:** A take-over that may lack writes withdraws every password but root's.

**Tried:** A new password at each such take-over, in the survivor's `rucio.cfg`. The find's script then passed. But the administrator's own folder could no longer sign in, which failed `test_a_survivor_that_was_left_behind_says_so_and_assumes_the_worst`.
And, by reading, the manual's next step copies each machine's folder over the one that it has, and with it the only record of the new password. That would put every take-over at risk of a lock-out, to cover a change in the writes that are missing, so it was not kept.
A fix needs a command that sets root's password from a catalogue's machine. Then the take-over can withdraw it like any other.

**Test:** `tests/known/test_roots_password_returns.py`, expected to fail.
