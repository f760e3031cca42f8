# The upgrade misses uploads' rules that stood in

**Found by** an independent test of the fixes to subscriptions, by a model.

**How it showed.** Under 0.2, an upload's rule stood in for a permanent subscription's. After the upgrade a "delete after" erased the last copy, if the sentence
said "Geneva disk" for GENEVA_DISK, or if the subscription, or an earlier one of its name, had made another rule there.

**Cause.** Migration 0400 looked for the store's exact name, and counted the rules of former templates and of namesakes.

**Fix.** It folds names as sentences do, and counts no rule that is older than the subscription. Where it cannot know, it marks: if the subscription has changed since
the upload, whatever it says now. A sentence with accents, and a rule that was changed, pass for naming the store.

**Cost.** More erasures [wait for a rule that never stood in](upgrade-cancels-delete-after.md).

**That was not enough.** A removed subscription leaves no matches, and a rule that an erasure had already ended was not marked.

**How it ended.** Fixed. Migration 0484 no longer guesses: it marks every upload's rule that can have stood in, ended ones too, and lets a "delete after" that had ended one lapse. See [decide once](../decide-once.md).

**Test.** Those named `test_the_upgrade_marks_…` in `tests/catalogue/test_twins.py`, and `tests/launcher/test_old_subscriptions.py` with each release's own processes.
