# A cell's outage was the auditor's "Internal error", and the dump's rests outlasted it

**Found by** an independent check of a record of calls, by a model.

**How it showed.** While a cell was away the status had "Internal error: ExceptionGroup". After an outage of 110 s the dump waited 62 s more.

**Cause.** A judgement's task groups wrap the cell's error, so the dump was not [parked on that cell](rests-outlast-a-cells-outage.md).

**Fix.** `refusing_if_unfit` already unwrapped the error to judge it, and now raises it unwrapped. The dump then waited 5 s. No other daemon's step opens a task group: they use `gather` or `side_by_side`.

**Cost.** Of two failures at once, only the first is named in the status.

**Test.** `tests/audit/test_judging_in_an_outage.py`.
