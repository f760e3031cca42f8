# A paused rule keeps the copies at its stops, and pays no quota for them

**Open.**

**Found by:** a model

**How it shows:** A rule's files go round a cut link, and the rule is paused. Those that have reached a stop stay locked there for as long as the pause lasts. They count against the store's capacity, and against no quota there.
The account does pay for each at its destination, where it has yet to arrive. Resuming or removing the rule frees them, and so does a drain of the stop.

**Cause:** A stop's lock belongs to no account, and is dropped by looking at the file alone, which does not know of pauses.

**Why it is open:** A charge would refuse detours to accounts that have no quota at the stop. Dropping the locks needs a walk of each paused rule, also for a paused activity, and the files would have to cross their first link again.

**Test:** `tests/catalogue/test_unpaid_advantages.py`, `test_a_paused_rule_lets_its_stops_go_or_pays_for_them`, is expected to fail.
