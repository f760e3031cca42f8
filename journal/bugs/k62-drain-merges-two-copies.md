# A drain turned a file's two copies into one, and said nothing (K62)

**Found by** an independent test of stalls and drains, by a model.

**How it showed.** One rule said `B|C` and had its copy at C. Another said `B`. After `store drain C --to D --move-rules` the file was at B alone, both rules were OK, and D was empty.

**Cause.** Keeping off another rule's separate copy was binding only at an heir. And a rule that still named one open store got no heirs.

**Fix.** It binds at every store while the rule is leaving one that is drained (`Company.hindrance`). A rule whose own stores are barred gets heirs too (`Placer.place`). With none, it is stuck, keeps its old copy, and the drain names it.

**Cost.** A drain that used to end by merging copies now waits for the operator. Where the record cannot tell whether two rules shared the old copy, they are taken to have been separate, which may cost a copy more.

**Test.** `tests/catalogue/test_unasked_moves.py`, `test_a_drained_rule_takes_an_heir_rather_than_another_rules_copy`. It and the next test failed in all their cases without the fix. In `test_draining_two_stores_does_not_merge_a_rule_with_an_empty_one_at_the_other`, the rule that waits is now the other of the two.

**Tried or weighed.** Refusing the drain at its start was weighed. It would have to read every file first, and could not see later rules.
