# An owner's rule that 0.4 took for an upload's can keep that mark

**Partly fixed.**

**Found by** a model that read the upgrade notes, which only warned of it.

**How it shows.** The owner's "delete after" ends such a rule, where it should wait for it, and the dataset is erased. The answer to the "delete after" names the rule, and the undo window applies.

**Cause.** Version 0.4 marked [each one-copy rule that came with `add_dataset`](stated-rule-taken-for-uploads.md), and [kept the mark on one that was restated](permanent-upload-rule-is-erased.md).

**What is mended.** Migration 1340 frees rules whose history shows a new sentence or lifetime. Migration 1880 frees one that came with its dataset, if the history shows that each file arrived at another store. It reads the history of about one file for each such rule.

**What is left.** Rules whose files are older than `history.keep`, whose dataset is spread over cells, that were restated with the same `--where`, or that an erasure had already ended.
Most of those look just like a true upload's rule. Freeing them all would make every such "delete after" wait for ever.

**Tests.** In `tests/cells/test_uploads_rule.py`: `test_an_upgrade_frees_a_rule_that_no_upload_followed`, and `test_an_upgrade_frees_such_a_rule_although_its_history_is_gone`, which is expected to fail.
