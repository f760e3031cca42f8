# Two drains merged two copies, if one moved a rule during the other's survey

**Found by** an independent test of the fixes to placement, by a model.

**How it showed.** A large rule left A while `--move-rules` took a small one from B to C. Both went to C, though D was empty.

**Cause.** The [survey](drain-samples-large-rule.md) runs before the turn is taken, and nothing made it stale. The expirer moves rules meanwhile.

**Fix.** For each dataset the survey also records a file for each set of rules that have a copy at another draining store. Those files are read again when the rule chooses,
in its turn. A survey is repeated if a drain has begun during it. Repeating it whenever a neighbour has changed might never end.

**Cost.** A column. With several drains at once, a survey reads the files twice. It is still a sample: about 20,000 files are read again, and one stands for all that
have the same such rules in its dataset.

**Test.** `tests/catalogue/test_copies_stay_apart.py`, `test_a_large_rule_keeps_apart_from_one_that_another_drain_moves_after_its_survey`. Seen to fail without the fix.
