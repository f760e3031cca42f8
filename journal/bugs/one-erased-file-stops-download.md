# One file that ended during a download stopped all the others

**Found by** an independent test of clients and subscriptions, by a model.

**How it showed.** A large file's erasure became final, and `kestrel download` ended with "There is no file", with one of five sound files fetched.

**Cause.** The look-up of a batch is refused if none of its names is known, and that refusal stopped every thread.

**Fix.** Such a batch has no replicas, so its files fail alone.

**Cost.** None.

**Test.** `tests/cli/test_single_failures.py`, `test_a_file_that_ends_after_it_was_listed_stops_no_other`. Seen to fail without the fix. The reproducing script is clean.
