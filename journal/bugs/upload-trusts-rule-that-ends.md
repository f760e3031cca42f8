# An upload counted on a rule that ended meanwhile

**Found by** an independent test of daily operations, by a model.

**How it showed.** The command exited with 0, the dataset had no rule at the store, and the file left it.

**Cause.** The client asked once, before any byte was sent, and took a twin to mean that no rule was owed.

**Fix.** For a dataset that exists, `upload` and `register` always state the rule at the end, and accept a twin then.

**Cost.** One more call.

**Test.** `tests/cli/test_files.py`, `test_an_upload_leaves_a_rule_although_the_one_that_it_found_ends_meanwhile`. It failed without the fix.
