# A rule at an heir answers for a store that is back

**Found by** an independent test of heirs, by a model. No release had it.

**How it shows.** A rule for B goes to the heir D. The drain is cancelled, or a new store is named B. `kestrel rule move ID B` then succeeds and moves nothing.
A new rule for B is refused as a duplicate, which Rucio's scripts take for success, and a subscription for B makes no rule. B gets no copy.

**Cause.** A rule keeps its words at an heir, and both a change and a duplicate were told by the words alone.

**How it ended.** Fixed. Giving a rule its stores again drops the heirs that it can do without. Such a rule is no duplicate: it gets `&*` after its words, and the new rule is made.
Sending every rule home at `--cancel` was weighed, but 0.3 promises that what has moved stays.

**Test.** `tests/catalogue/test_back_from_heirs.py`, `tests/operations/test_replaced_store.py`.
