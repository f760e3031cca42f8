# A rebalance that a rule's `--source` prevents says that the rules allow no other store

**Found by** an independent test of daily operations, by a model.

**How it showed.** A rule's `--source` no longer had the files. The refusal said that the rules allowed no other store.

**Cause.** The lack of a source emptied the list of stores, and any empty list got that reason.

**Fix.** `reaching.obstacle` tells a missing source from a missing link, and each has a reason of its own.

**Cost.** None.

**Test.** `tests/cells/test_rebalancing.py`: `test_the_refusal_names_a_source_that_lacks_the_files`.
