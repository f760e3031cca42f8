# An upgrade migrated one cell, left the cluster down, and said "Nothing was changed"

**Found by** a model, in a test of 0.6 on real processes.

**How it showed.** A backup was still reading cell 1.

**Cause.** Cell 0 committed before any other was tried.

**Fix.** The command first takes the schema's lock in every cell, and outwaits their transactions. After cell 0's commit it never gives up on an outage. See [the design](../upgrade-on-facts.md).

**Cost.** A long transaction in any cell now delays all.

**Test.** `tests/cells/test_expanding.py`.
