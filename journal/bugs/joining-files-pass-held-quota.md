# Attaching and detaching passed any limit, with no new rule

**Found by** a model's reading of the code, beside the held copies' bug.

**How it showed.** A file that was detached stayed held at the rule's store, and the next one that joined was locked there as if it were gone.

**Cause.** The evaluator, and its retry of a stuck rule, ignored held bytes.

**Fix.** Both weigh them as a new rule does, and a stuck rule is tried again when they shrink.

**Cost.** A rule is stuck sooner.

**Test.** `tests/catalogue/test_what_is_paid.py`, `test_a_move_and_a_file_that_joins_must_fit_beside_what_is_held_there`. Seen to fail without the fix.
