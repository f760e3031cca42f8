# `kestrel check` reports a breach, and exits with 1, while an account is being retired and for as long as an interrupted retirement is not repeated

**Known issue (wrong answer).** `kestrel check` reports a breach, and exits with 1, while an account is being retired and for as long as an interrupted retirement is not repeated.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** Run `kestrel check` during `kestrel account retire`, or after that was cut short. It prints `every reservation awaits pending work: 1, such as {"rule":-2,"store":1,"bytes":41553072}`.

**Cause.** `reserve_for_heir` (schema/handovers.sql) and `handover._reserve_for_the_rest` write reservations whose rule is the leaver's id, negated.
`every_reservation_awaits_pending_work` in catalogue/audit/check.sql does not leave those out, and no pending row has such a rule.

**Test.** `tests/known/limits/check-fails-during-retirement.py`, which `make known` runs.
