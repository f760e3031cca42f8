# After the upgrade, a "delete after" waits for an upload's rule

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it shows.** A "delete after" that 0.2 acknowledged does not happen. The subscription had said "one copy at A for 5 seconds", or had been changed after the upload.
Nothing is lost. `kestrel erase --list` names the rule, and the erasure goes on once its owner removes that.

**Cause.** Migration 0400 marks every upload's rule that may have stood in, and does not look at lifetimes.

**Why it stays.** A subscription does not keep its former templates, and the history is trimmed, so a narrower guess [erases last copies](upgrade-misses-stand-in.md).

**How it ended.** It is the agreed price of the upgrade, and [upgrading.md](../../docs/upgrading.md) says what to do. 0.2 did not store the fact, and no exact answer can exist: see [decide once](../decide-once.md).

**Test.** `test_the_upgrade_leaves_the_rule_of_an_upload_that_cannot_have_stood_in` in `tests/catalogue/test_twins.py` has what is still left alone.
