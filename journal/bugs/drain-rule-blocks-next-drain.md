# Kestrel's own rule for a last copy blocked the drain of the store to which it went

**Found by** an independent test of placement, by a model.

**How it showed.** A was drained to B, and B to C before A's old copy had gone. B stayed blocked by a rule of `kestrel-drain`.

**Cause.** That rule lasted while its file was at any draining store.

**Fix.** It ends once the file has left the store for which it was made.

**Cost.** None.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_the_rule_that_carried_a_last_copy_does_not_block_the_next_drain`. It failed without the fix.
