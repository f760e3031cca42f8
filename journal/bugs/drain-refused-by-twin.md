# A drain could not move two rules that shared a copy

**Found by** reading the code beside a bug of the same kind, by a model.

**How it showed.** Both were given the destination's text, so the second was refused as a duplicate in every pass.

**Cause.** A drain changed a rule as a user does, with the checks for twins and for the size of an expression.

**Fix.** `revision.redirect` rewords a twin, as the ending of a clause does, and does not check Kestrel's own text.

**Cost.** The second rule's expression ends in `&*`.

**Test.** `tests/catalogue/test_twins.py`, `test_a_drain_moves_rules_that_become_twins_and_each_stays_the_uploads`. It failed without the
fix.
