# A new rule is accepted although the account is at its limit, and pausing it keeps the account at 175% of that for good

**Known issue (wrong answer).** A new rule is accepted although the account is at its limit, and pausing it keeps the account at 175% of that for good.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** The limit is 40 kB, and a file of 10 kB has three copies. State a rule for a fourth store, and pause it. Remove the first rule: 10 kB are used, and 30 kB held. A rule for three other stores is accepted, and is paused. `kestrel quota list` stays at 40 kB used and 30 kB held.

**Cause.** A rule "takes over what is held of its own files" when it is judged, but the held copies are charged until all rules are met, and a pause has no end (`decisions/quota/payers.unlocked`; inferred).

**Test.** `tests/known/disks/l25-paused-rule-keeps-account-past-its-limit.py`, which `make known` runs.
