# A rule goes to an heir that it excludes

**Found by** an independent test of heirs, by a model. No release had it, though 0.3 reworded such a rule.

**How it shows.** A rule for `tier=1\country=US` loses its store to a drain whose `--to` has one in the US. It moves there, keeps its words and says OK.
Also, Rucio's `reduce_replication_rule` with an `exclude_expression` was refused for a rule that needs its heir, or that names a removed store.

**Cause.** Heirs were added whatever the expression took out. An exclusion made new words, and new words have no heirs.

**How it ended.** Fixed. What follows a `\` is no heir of that clause, and words that only take stores out keep the other heirs.

**Test.** `tests/catalogue/test_excluded_heirs.py`.
