# The import set a suspended rule going

**Found by** an independent test of the clients, by a model.

**How it showed.** A rule that was `SUSPENDED` in Rucio made its copies within seconds of the import, and the report had no word of it.

**Cause.** The import took every state but `WAITING_APPROVAL` for something that Kestrel works out.

**Fix.** The rule is made paused, in its one transaction, so no copy can begin. Repeats follow the pause both ways, unless it was changed here. The report counts paused rules.

**Cost.** One more noted value for each such rule.

**Test.** `tests/audit/test_import_whole.py`: `test_a_suspended_rule_arrives_paused_and_follows_rucio_unless_it_was_changed_here`.
