# Rucio's clients 32, 35 and 37 can neither set nor remove a quota, and 32 cannot list a subscription by name, nor its rules

**Known issue (broken promise).** Rucio's clients 32, 35 and 37 can neither set nor remove a quota, and 32 cannot list a subscription by name, nor its rules.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** `rucio-admin account set-limits`, or the four methods that set and delete limits. They use `/accountlimits/local|global/ACCOUNT/...`, which Kestrel lacks. Version 32 also spells `/subscriptions/Name/NAME` and `.../Rules`. For the first it is told, wrongly, "There is no account 'Name'".

**Cause.** only the routes of 41.5.1 are in the table (api/routes/people, api/routes/policy/subscriptions.py).

**Test.** `tests/known/clients/older-clients-cannot-set-limits.py`, which `make known` runs.
