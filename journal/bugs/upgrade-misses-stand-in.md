# The upgrade misses uploads' rules that stood in (partly open)

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** Under 0.2, an upload's rule stood in for a permanent subscription's. After the upgrade a "delete after" erased the last copy, if the sentence
said "Geneva disk" for GENEVA_DISK, or if the subscription, or an earlier one of its name, had made another rule there.

**Cause.** Migration 0400 looked for the store's exact name, and counted the rules of former templates and of namesakes.

**Fix.** It folds names as sentences do, and counts no rule that is older than the subscription. Where it cannot know, it marks: if the subscription has changed since
the upload, whatever it says now. A sentence with accents, and a rule that was changed, pass for naming the store.

**Cost.** More erasures [wait for a rule that never stood in](upgrade-cancels-delete-after.md).

**What is open.** A removed subscription leaves no matches, so only marking every upload's rule would cover it, and no "delete after" on older data would then happen.
A rule that an erasure had ended before the upgrade is not marked either: the erasure goes on, and an undo brings the rule back as an upload's.
`subscription apply` is no upgrade step, since it also gives rules to data that is older than the subscription.

**Test.** `test_the_upgrade_marks_the_rule_of_an_upload_that_may_have_stood_in` in `tests/catalogue/test_twins.py`.
`test_the_upgrade_marks_a_rule_that_stood_in_for_a_removed_subscription` is expected to fail.
