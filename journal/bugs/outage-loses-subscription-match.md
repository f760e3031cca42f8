# A dataset missed its rule if its metadata moved on while no evaluator ran

**Found by** an independent test of clients and subscriptions, by a model.

**How it showed.** `stage` went to `validated` and then to `published`. With the evaluator running, the subscription for `validated` made its rule. With it stopped, it never did.

**Cause.** The queue held only the collection, and the evaluator read its metadata when it came to it.

**Fix.** Each entry holds the metadata of its moment, and both that and the present are matched.

**Cost.** Each change of metadata writes all of the collection's into the queue. A filter for a key that is not set now always takes a collection that is made bare and described by a later call; before, that was a race.

**Test.** `tests/catalogue/test_nothing_missed.py`, `test_metadata_that_moved_on_while_no_evaluator_ran_is_matched`. Seen to fail without the fix. The reproducing script is clean.
