# With several cells, a call with 25,000 rules got no answer

**Found by** the API's tests on three cells.

**How it showed.** `test_a_call_at_the_limit_succeeds` timed out after five minutes. The rules had been made.

**Cause.** [Making `quota_left` exact](k34-figures-of-cells-are-stale.md) bred it. Each rule's answer read all cells, one after the other, and each reading summed all those rules' reservations.

**Fix.** A call reads each account once, after its last commit.

**Cost.** None.

**Test.** That test, with `--cells 3`.
