# After a cancelled drain, the brief's rule sends files that join later to Europe for its copy "on disk in Asia", and says OK, while the Asian disk is open and empty

**Known issue (wrong answer).** After a cancelled drain, the brief's rule sends files that join later to Europe for its copy "on disk in Asia", and says OK, while the Asian disk is open and empty.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** State the brief's sentence. Drain the only Asian disk as the runbook says, with `--move-rules` and no `--to`, so that every disk is an heir. Cancel the drain, and upload five more files. They go to LYON_DISK.

**Cause.** A rule keeps the heirs that it has `used` (`model/grid.Grid.stores_for`). `decisions/placing/moving.astray` knows such a rule, but only `revision.revise` asks, when someone states its stores again.

**Test.** `tests/known/users/cancelled-drain-keeps-asia-copy-in-europe.py`, which `make known` runs.
