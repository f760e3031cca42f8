# An upload's rule stood in for a subscription's, and a "delete after" then erased the data

**Found by** an independent test of the core, by a model.

**How it showed.** An account uploaded to A, and its subscription said "one copy at A forever". The subscription made no rule. A "delete after"
ended the upload's, and erased the last copies. Had the upload gone to B, the erasure would have waited. 0.2 does the same.

**Cause.** `Rule.stands_in_for` did not know that a "delete after" ends an upload's rule.

**Fix.** An upload's rule that stands in counts as stated from that transaction on. It stands in only for a rule that never ends, since it would
hold the erasure up for longer than any other. Never letting it stand in would have charged each such upload twice.

`rule add --wait` also took an upload's rule for the repeat of its own request. It is now refused as a duplicate, and the refusal says what ends that rule.
The import rewords its rules, and an undo lets no twin stand in, so neither had the mistake.

Migration 0400 marks the rules that may have stood in. Nothing recorded them, so it [misses some](upgrade-misses-stand-in.md) and [marks too many](upgrade-cancels-delete-after.md).

**Cost.** A subscription's rule with a lifetime takes quota beside the upload's. On an empty dataset, the two [hold up a drain](twin-holds-up-drain.md).

**Test.** `test_delete_after_waits_as_long_as_a_subscription_keeps_the_copy_of_the_upload` in `tests/catalogue/test_twins.py`, and those after it.
