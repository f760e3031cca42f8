# A retirement moved a locked rule, and its tape copy was deleted

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The heir had quota at another allowed store, and the totals did not seem to fit where the copies were.

**Cause.** A change of account planned the rule afresh.

**Fix.** If only the account changes, the rule keeps its stores or is refused, after its files have been counted. The evaluator keeps them for files that go alone, too.

**Cost.** A rule that does not fit where it is stays with the leaver, and is listed.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_a_retirement_moves_no_copy`. Seen to fail without the fix. The script that showed it now passes.
