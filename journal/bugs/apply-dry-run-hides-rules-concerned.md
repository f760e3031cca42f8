# The dry run of a grid file does not say which rules or data a change concerns

**Found by** an independent test of operators' repairs, by a model.

**Harm:** a misleading answer (minor). **Promise:** grid-file.md says only that it "shows the difference", so this asks for more than is written.

**Takes:** Plain use. A rule keeps data at `tier=1`. A grid file changes that store's tier to 2.

**Expected:** The dry run says that a rule depends on it, or how much data.

**Got:** Only `attributes {tier=1} -> {tier=2}`, as for an empty store. Once applied, the rule is stuck. The dry run of a changed `url` likewise says nothing of the store's replicas; the script does not try that.

**Cause:** The answer had only the changed fields.

**Runs:** 1 of 1. The control passed.

**Fix.** For a store with data that would get another URL, or lose an attribute's value, the dry run adds a line `store.in_use`: how much it holds in all cells, and what follows.

**Right as it is.** It names no single rules. No page promises that, and the line above tells the operator that rules will move or be stuck. Finding them is the sweep that follows the change, which can take minutes. The find's own script passes.

**Cost.** A dry run's answer can have entries that are no changes, as it could with `setting.kept`.

**Test.** `tests/cli/test_commands.py`: `test_a_grid_files_dry_run_tells_of_the_data_that_a_change_concerns`.
