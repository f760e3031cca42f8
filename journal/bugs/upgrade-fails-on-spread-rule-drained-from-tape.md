# The upgrade of several cells failed half way, and then neither version started

**Found by** an independent test of the upgrade from 0.4, by a model.

**How it showed.** Under 0.4, a dataset with parts had a rule at a tape that was drained to a disk. Each start of the new version, and each restore, ended with "has not been sent to its parts". No release has it.

**Cause.** Migration 1400 changed a row that parts copy. The guard refuses that unless the same transaction sends it, which no migration can.

**Fix.** The migrator moves whatever any migration leaves unsent to `owed_to_parts`, and the steward sends that.

**Cost.** A part differs from its home until both cells run. Each steward reads an empty table every 5 s.

**Test.** `tests/cells/test_migrating_parts.py`.
