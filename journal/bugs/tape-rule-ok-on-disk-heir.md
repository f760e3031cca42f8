# After a tape's drain, rules for a copy on tape were OK with none on tape

**Found by** an independent test of the manual, by a model.

**How it showed.** `store drain GENEVA_TAPE --to site=lyon --move-rules` sent 5 of 10 rules to Lyon's disk.

**Cause.** Every store in `--to` was an heir, whatever its medium. Nor did a rule that allowed both media, or a last copy with no rule, keep to its own.

**Fix.** An heir has the medium of the store for which it stands (`Grid._heirs_of`). With none, the rule is stuck and says why. Among a rule's own stores the same medium comes first, and so it does for last copies. Migration 1400 has the rules placed again that a drain sent from a tape to a disk.

**Cost.** `--move-rules` no longer takes a disk's rules to tape either. That needs `kestrel rule move`.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_an_heir_has_the_medium_of_the_store_for_which_it_stands`. It and the three tests after it failed without the fix. A test in `test_copies_stay_apart.py` drained a disk to a tape, and now drains a tape.
