# A repeated import did not follow every lock and extension

**Found by:** an independent test of the clients, by a model

**How it showed:** A rule with no end stayed unlocked, and a locked rule kept its early end.

**Cause:** Only unlocked rules with an end were compared.

**Fix:** Every rule that exists is compared, for its end, lock, owner and copies.

**Cost:** The import holds all of Kestrel's rules in memory, and not only their dates.

**Test:** `tests/audit/test_import_again.py`, `test_locks_and_extensions_are_followed`. It failed without the fix. The reproducing
script now exits with 0.
