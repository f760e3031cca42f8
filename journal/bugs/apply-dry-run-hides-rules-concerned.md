# The dry run of a grid file does not say which rules or data a change concerns

**Open.** No fix has been tried.

**Found by** an independent test of operators' repairs, by a model.

**Harm:** a misleading answer (minor). **Promise:** grid-file.md says only that it "shows the difference", so this asks for more than is written.

**Takes:** Plain use. A rule keeps data at `tier=1`. A grid file changes that store's tier to 2.

**Expected:** The dry run says that a rule depends on it, or how much data.

**Got:** Only `attributes {tier=1} -> {tier=2}`, as for an empty store. Once applied, the rule is stuck. The dry run of a changed `url` likewise says nothing of the store's replicas; the script does not try that.

**Cause:** Not traced. The answer has only the changed fields.

**Runs:** 1 of 1. The control passed.

**Test.** `tests/known/mend/apply-dry-run-hides-rules-concerned.py`, which is expected to fail.
