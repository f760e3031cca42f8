# The listing of a very wide container could pass the catalogue's time limit

**Found by** the project's own review of [listings](../listing-by-id.md), as a suspicion.

**How it showed.** With planted memberships, on a machine at a load of 70 to 100. The first window of 500,000 datasets took 14 s, against a limit of 20 s.
With 1,500,000 datasets of 21 files, and with 5,000,000 of one, the catalogue cut windows off. We called the listing directly, which tried again until it got
through. The API would have refused the call.

**Cause.** Each window visits every dataset in one statement, and cannot be divided without missing files that move.

**Fix.** From 50,000 collections on, a window is read in a transaction with no time limit, and holds at most 10 million memberships.

**Cost.** Such a listing first makes one statement in vain, and holds back vacuum for a window at a time. Above 10 million files it has more windows.

**Test.** `tests/catalogue/test_container_listings.py`, `test_the_windows_of_a_wide_container_have_no_time_limit`. It failed without the fix. With it, 5,000,000 datasets took 25 s.
