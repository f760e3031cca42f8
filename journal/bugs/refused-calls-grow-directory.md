# An account with no right to make a name could grow the directory

**Fixed.**

**Found by** a reading of the code, by a model, and then forced: nine refused calls left nine rows, for good.

**Cause.** A name was claimed before its cell judged the call, and a client's id for a rule before the rule was judged.

**Fix.** The API claims only names in the caller's own scopes, and only locates the others. A rule's id is claimed as the rule is stored.
Taking a claim back after a refusal was rejected, since all of the directory rests on claims never changing.
A scope's owner who is refused for another reason still left a row: see [K25](k25-refused-calls-grow-directory.md).

**Cost.** With several cells, a shared read a minute for each scope and API process, and one more question to the directory for a batch of rules with clients' ids. Neither was timed.

**Test.** `test_calls_that_are_refused_for_want_of_a_right_claim_nothing` in `tests/cells/test_names_api.py`, which fails without the fix.
