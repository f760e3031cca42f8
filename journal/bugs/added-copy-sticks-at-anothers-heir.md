# After a drain, a rule that was never at the drained store is stuck for good once it is given another copy, although other stores that it allows are empty

**Known issue (stuck or slow).** After a drain, a rule that was never at the drained store is stuck for good once it is given another copy, although other stores that it allows are empty.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** Upload to LYON_DISK, and state "one copy on disk in Asia", where there are four disks. Run the runbook "A store is closing", which sends the upload's rule to a second Asian disk. Then `kestrel rule update ID --copies 2` on the Asian rule.
  The answer names the heir, "with 0 B to move". The rule is then STUCK: "Other rules already keep a copy at MUMBAI_DISK, so moving this one there would leave one fewer". Two Asian disks stay empty.

**Cause.** `catalogue/policy/revision._place_again` gives the planner the other rules (`company`) only if `following`. For `Task.REVISE` it prefers the store that has the data. The evaluator's `Company.hindrance` then refuses that store, and nothing places the rule again. Inferred from the code.

**Test.** `tests/known/users/added-copy-sticks-at-anothers-heir.py`, which `make known` runs.
