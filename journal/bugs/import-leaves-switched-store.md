# An imported rule left a store that had been switched since Rucio chose it

**Fixed.**

**Found by** a reading of the code, by a model, and then forced.

**Cause.** The rule was placed as a new one, by today's switches. So its data was copied elsewhere and had no lock where it lay. With no other store, the rule was left out.

**Fix.** If a rule's words have stores that are switched out, the import asks Rucio for its locks, and adds those stores that have any to the words.

**Test.** `test_a_rule_stays_at_a_store_that_was_switched_since_rucio_chose_it` in `tests/audit/test_import_whole.py`.
