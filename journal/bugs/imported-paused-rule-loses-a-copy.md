# A rule that was imported as paused let a file's second copy be deleted, and made no other

**Found by** an independent test of erasures and rules, by a model.

**How it showed.** A suspended rule for two copies at `A|B|C` was placed at A and B. Files that Rucio had at A and C lost their copy at C, and got none at B.

**Cause.** An unlocked copy was kept only while none of the file's locks was met, or for a rule with no store. A rule that runs soon makes up for that, unless its store is down. [Importing pauses](import-starts-suspended-rule.md) made it last.

**Fix.** A rule that is owed a copy spares those at the stores that it allows, up to the number that it asks for. That is the test which stuck rules already had for tape. Caches and draining stores are left out, so that no two wait for each other's room.

**Cost.** Such a copy goes up to 20 s after the new one has arrived, and its witness is checked that often meanwhile.

**Test.** `tests/catalogue/test_endings_and_stores.py`, `test_an_unmet_rule_spares_as_many_copies_at_its_stores_as_it_asks_for`.

**Tried or weighed.** Running the imported rule until it is met would start the copies that its owner had stopped.
