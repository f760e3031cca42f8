# A later rule goes to the heirs of a store that it never knew

**Found by** an independent test of heirs, by a model. No release had it.

**How it shows.** B and C are in Asia. B is drained to D, in Europe, and removed. A rule for `continent=asia` is then stated. If C is drained without `--move-rules`,
or loses the attribute, the rule moves to D and says OK. `rule update --copies 2` is accepted, with one copy at D. A new store with B's name has the old one's heirs too.

**Cause.** A removed store keeps its attributes for ever, and every expression was matched against them.

**How it ended.** Fixed. A rule gets only heirs that were named after it was worded. The time of the naming is read with the grid held, so a rule that is stated in the same instant is older.

**Test.** `tests/catalogue/test_heirs_in_time.py`.
