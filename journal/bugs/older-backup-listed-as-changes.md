# A second restore lists an older backup's state as lost changes

**Fixed.** Version 0.3 has it. Only the list was wrong.

**Found by** a model that was tracing [the same fault for rules](unstated-rule-listed-as-removed.md).

**How it showed.** Metadata was set between two backups. The older was restored, and then the newer. The list of losses had a "metadata removal". By reading, the same holds for settings, quotas, members, stores and subscriptions.

**Cause.** These carry no date, so every difference from a replaced catalogue is listed. One that went on from an older backup differs without anyone having changed it.

**Fix.** A restore records what its catalogue began with (`catalogue/restoring/origins.py`): the grid, and 8 or 16 bytes for each member, rule, closing and item of metadata.
If a later restore's backup is not of that catalogue's own past, the differences that it began with are left out. A catalogue that version 0.3 restored has no such record, and nothing can make one, so all its differences are listed.

| Not chosen | Why |
|---|---|
| Keep the first restore's differences | A new cluster has nothing to compare the first backup with |
| Tell changed rows by their `xmin` | A removal leaves no row |
| Keep a copy of the loaded database | It doubles the room |
| Always leave out what the catalogue began with | Seen from a still older backup, those are real changes |

**Test.** `tests/launcher/test_restoring_again.py`: `test_nor_is_metadata`, and the one after it.
