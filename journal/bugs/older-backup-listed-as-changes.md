# A second restore lists an older backup's state as lost changes

**Open.** Version 0.3 has it too. Only the list is wrong.

**Found by** a model that was tracing [the same fault for rules](unstated-rule-listed-as-removed.md).

**How it showed.** Metadata was set between two backups. The older was restored, and then the newer. The list of losses had a "metadata removal". By reading, the same holds for settings, quotas, members, stores and subscriptions.

**Cause.** These carry no date, so every difference from a replaced catalogue is listed. One that went on from an older backup differs without anyone having changed it.

**A way out,** not tried: compare with the catalogue's starting point too, which a restore would have to keep.

**Test.** `tests/launcher/test_restoring_again.py`, `test_nor_is_metadata`, which is expected to fail.
