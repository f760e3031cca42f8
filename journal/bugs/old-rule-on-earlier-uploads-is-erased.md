# The upgrade took an owner's rule on earlier uploads for an upload's

**Fixed.**

**Found by** an independent test of the fixes to restores and the upgrade, by a model.

**How it showed.** Under 0.4 an owner gathered files that lay at A in a new dataset, with `add_dataset` and a lasting rule at A. After the upgrade a "delete after" ended that rule, and the bytes were erased.

**Cause.** [Migration 2020](old-owners-rule-passes-for-uploads.md) kept the upload's mark if any of the newest files had arrived at the rule's store. It did not ask when.

**Fix.** It counts only a file that is no older than the collection, and so than a rule that came with it. A new rule is judged in the same way. The migration was in no release, so it was changed in place.

**Cost.** A "delete after" that is under way at the upgrade also lapses if it has ended an upload's rule on a dataset of older files.

**Tests.** In `tests/cells/test_uploads_rule.py`: `test_an_upgrade_frees_a_rule_whose_files_were_uploaded_before_it`, and the `earlier` case of `test_a_delete_after_that_has_ended_a_rule_in_doubt_lapses_and_gives_it_back`.
