# New accounts got no answer for a minute, while other writes did

**Status: fixed** for new accounts. Changes of existing ones still take turns.

**Found by** the [staged case](../fault-testing/staged-cases.md) `old-disk-with-backup`, twice, on a busy machine.

**How it showed.** "Calls are answered while others are" was breached 27 and 30 times. In one record, the three minutes after the catalogue's outage had these calls:

| Call | Sent | Median wait, with repeats | Never answered |
|---|---|---|---|
| Add an account | 593 | 16.6 s | 74 |
| Make an administrator | 495 | 2.5 s | 25 |
| Take that right away | 190 | 3.5 s | 20 |
| Set a limit | 403 | 0.7 s | 0 |
| Add a rule | 1,621 | 1.1 s | 0 |

**Cause.** The first three each locked the table of accounts against all other writers, so the whole cluster did one at a time. That is the only lock for which the primary's log shows the API waiting long again and again.
A holder kept it over about six to twelve trips to the catalogue, each of which waits for its API process's turn. About seven such calls were sent a second, and fewer were done, so the outage's backlog never went.
We first took it for [KH9](KH9-impatient-clients-after-long-pause.md), which needs no lock.

**Fix.** A new account has no rights and no members, so it needs only its name, which the unique index guards. `accounts.add` takes no lock.
`accounts.hold` now has a mode that excludes itself and no `INSERT`. Whoever loses a race for a name runs again, and then sees the account.
Only a group's enrolment still keeps new accounts out, since it chooses a free name and gives that account to a person.
Making an administrator skips the check that one is left, which it cannot fail. That saves seven trips under the lock.

**Cost.** None is known. With several cells, all changes of the grid still take turns for its revision.

**Test.** `tests/api/test_adding_accounts_under_load.py` timed out without the fix. `tests/catalogue/test_adding_accounts.py` has the races for a name.
The case was run once after the fix, at a load of 100 to 150, and passed. All 697 new accounts of that run were answered, half within 0.1 s, and so were all 772 changes of the right.
