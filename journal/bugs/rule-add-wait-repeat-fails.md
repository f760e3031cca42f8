# Repeating `rule add --wait` after a timeout was refused

**Found by** an independent test of the clients, by a model.

**How it showed.** The first run exited with 75, which asks for a repeat, and each repeat with 1.

**Cause.** Each run has a new id, so the repeat was a duplicate.

**Fix.** `DuplicateRule` says whether the twin was made by the same request. If so the command names it, with its real end, and waits for
it.

**Cost.** The error's details have a new field, `same_request`.

**Test.** `tests/cli/test_first_tries.py`, `test_a_rule_that_is_waited_for_may_be_stated_again_but_not_with_other_terms`. It failed without the
fix. The reproducing script no longer shows the bug.
