# A second restore listed a rule as removed that nobody had removed

**Fixed.** Version 0.3 has it.

**Found by** a model that was testing restores across clocks, and traced by another.

**How it showed.** A rule was added between two backups. The older was restored, and then the newer. The rule was in force, but the list of losses had a "rule removal" for it, which an operator might repeat.

**Cause.** The newer backup is also compared with the catalogue that went on from the older. Any rule that this lacked counted as removed.

**Fix.** It counts only if that catalogue once accepted its id, which `stated_rules` keeps. [Other kinds of change](older-backup-listed-as-changes.md) needed a record of their own.

**Test.** `tests/launcher/test_restoring_again.py`, `test_a_rule_that_an_older_backup_never_had_is_not_listed_as_removed`. It failed without the fix.
