# A rule that came with `add_dataset` was taken for an upload's

**Found by:** an independent test of plain use, by a model.

**How it showed:** A tape rule was stated with the stock client's `add_dataset`. A later "delete after" called it the rule "which the upload made", ended it, and erased the dataset.

**Cause:** Rucio's upload sends the very same call, so every one-copy rule that came with a new dataset was marked.

**Fix:** Such a rule `awaits_upload`, and no erasure ends it meanwhile. That is over once a file is uploaded or registered into the dataset at that store. Rucio's client attaches afterwards, so it is also over once a file is attached that is newer than the rule, lies at its store, and has no other dataset and no lock.

**Cost:** One more statement for each batch of uploads, of registrations, or of such attachments. [Some rules that 0.4 marked](old-owners-rule-passes-for-uploads.md) lose the mark at the upgrade.

**Test:** `cells/test_uploads_rule.py`, `test_a_rule_that_comes_with_its_dataset_is_an_uploads_only_if_one_follows`. It failed without the fix.

**Not chosen:** Leaving `by_upload` off until the upload comes. A subscription could take the rule for its own meanwhile, and would then lose it.
