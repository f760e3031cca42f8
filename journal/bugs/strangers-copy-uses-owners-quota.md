# A copy that a stranger made, and keeps, uses the owner's quota

**Known issue (broken promise).** While another account's rule waits, a file's owner pays for each copy that no rule locks, even those that the other account made. Only that account or an administrator can end the wait.

**Open.** The owner's part came with [the charge for waits](../paying-for-waits.md). In 0.5 nobody paid for these copies.

**Found by** an independent test, by a model.

**How it shows.** Ada keeps a file at A, and has room for one more. Bob has it copied to B, states a rule for C with `--source B`, pauses that, and removes his first rule.
The copy at B stays, and counts against Ada, whose next upload is refused. Bob's limit at B is free again, so he can do the same with other files.

**Cause.** `payers.held_at` charges the owner or keeper, whoever's rule waits.

**What to try.** Charge the account of the unmet lock, which the file's row has. Like the owner, it may then be over a limit, but it can end the wait.
`tallies`, `unlocked_for`, `narrowing.sorted_out`, `counting.sql`, `check.sql` and `held.sql` must agree, and the listing of held files must find other owners' files. No fix was tried.

**Test.** `tests/known/test_kept_copies.py`: `test_a_copy_that_a_stranger_made_and_keeps_takes_none_of_the_owners_quota` is expected to fail.
