# A refused upload removed a rule that others counted on

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** `kestrel upload` made a dataset, and all its files were refused. Meanwhile the owner had given its rule a lifetime, or a `rucio upload` into it had begun.
The rule went without a word, and Rucio's job exited with 0 and its file under no rule.

**Cause.** The fix of [refused-upload-leaves-its-rule](refused-upload-leaves-its-rule.md) bred it. A client cannot see open uploads, nor tell that a rule is still the one that it made.

**Fix.** That fix is undone, at the cost that its milder bug is open again.

**Test.** `tests/cli/test_single_failures.py`, `test_a_refused_upload_removes_no_rule_that_was_changed_meanwhile`. Seen to fail without the fix.
