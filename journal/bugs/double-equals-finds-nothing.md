# `kestrel search demo energy==13` found nothing, without a word

**Found by** an independent test of clients, by a model, as a lead from reading.

**How it showed.** It said that no dataset matches.

**Cause.** The second sign was taken for the start of the value.

**Fix.** It is refused, with the signs that there are. A value that does begin with `=` can follow a space.

**Cost.** None.

**Test.** `tests/cli/test_first_tries.py`, `test_a_search_with_two_equals_signs_is_refused`. Seen to fail without the fix.
