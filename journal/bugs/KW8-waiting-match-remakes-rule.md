# A match that waited at the upgrade from 0.1 remade a removed rule

**Found by** the project's own list of known bugs.

**How it showed.** A subscription had made one rule, and waited for quota for another. The first was removed, and came back after the upgrade.

**Cause.** A waiting match notes which rules it has made, and 0.1 kept no such note.

**Fix.** A migration takes from the history what each waiting match had asked for under 0.1, and it does not ask for that again. Applying the subscription anew clears this.

**Cost.** A look at the history for each waiting match, once. It goes by the history, so it does not know of a rule whose events had been trimmed.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_a_match_that_waited_at_the_upgrade_does_not_remake_a_removed_rule`. It plants the old state, and was seen to fail without the fix.
