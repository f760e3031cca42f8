# On several cells, a new rule can send a drained rule back to its store

**Known issue (broken promise).** After a cancelled drain, a moved rule on a spread dataset can go back to its store, as when a new rule has its words. On one cell it stays at the heir.

**Open.**

**Found by:** seed 202 of the comparison of three cells with one, run by a model

**How it shows:** A rule for C is drained to B. A rule for B is stated, and the drain is cancelled. A new rule for C then gives the old one the words `C&*`.
On one cell the old rule stays at B. With its dataset spread, it goes back to C. Nothing is lost, and C is the store that its owner named.

**Cause:** A part evaluates its files again when it receives a changed rule. It finds that the rule shares its heir with a later one, and has it placed again. With one cell, new words start no evaluation.

Under seed 335 a rule on three cells goes back at the cancellation itself. That was not traced, and may have the same cause.

**Why it stays:** It was found late, and no code was tried. Changes to how drained rules keep apart have bred worse bugs than this.

**Test:** `test_so_they_do_through_outages_and_the_operators_changes`, whose seeds 202 and 335 are expected to fail.
