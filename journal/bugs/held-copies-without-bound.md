# An account could keep any multiple of its quota

**Found by** an independent test of rules and quota, by a model.

**How it showed.** Upload to disk, move the rule to tape, end it, repeat: 500 kB under a tape limit of 100 kB.

**Cause.** Held bytes counted only against uploads, and only under the limits on the upload's store.

**Fix.** They count against new and changed rules too, less those that the rule takes over (`Budget.weigh`). The files are counted only if the plan does not fit beside all held bytes. Those beneath the account's other rules that await their locks make room only once. The commit checks the sum with held bytes. Undos, drains and retirements are exempt.

**Cost.** Near a limit, a rule is planned apart and its files are read. If that takes over 15 s it is refused. Accounts that relied on the gap need more quota. An owner or keeper is still billed with no room when another's rule ends, since the only alternative is to delete a last copy.

**Test.** `tests/catalogue/test_what_is_paid.py`, from `test_held_bytes_make_room_once_for_the_rules_that_take_them_over` to `test_held_bytes_do_not_hold_up_a_drain`. Seen to fail without the fix. The script that showed it now passes.
