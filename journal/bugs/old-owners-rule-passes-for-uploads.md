# An owner's rule that 0.4 took for an upload's can keep that mark

**Known issue (loss).** Under 0.4, an upload's rule that was given its own store again with `--where` stayed an upload's. So did a rule of `add_dataset` that an undo brought back. [The upgrade](../../docs/upgrading.md) cannot tell these. The owner's "delete after" ends such a rule, and erases its data.

**Partly fixed.**

**Found by** a model that read the upgrade notes, which only warned of it.

**How it shows.** The owner's "delete after" ends such a rule, where it should wait for it, and the dataset is erased. The answer to the "delete after" names the rule, and the undo window applies.

**Cause.** Version 0.4 marked [each one-copy rule that came with `add_dataset`](stated-rule-taken-for-uploads.md), and [kept the mark on one that was restated](permanent-upload-rule-is-erased.md).

**What is mended.** Migration 1340 frees rules whose history shows a new sentence or lifetime. Migration 1880 frees one that came with its dataset, if the history shows that each file arrived at another store.
Migration 2020 turns the burden round. Such a rule keeps its mark only if the history shows that one of the three newest files in the dataset's home cell arrived at its store, and [is no older than the rule](old-rule-on-earlier-uploads-is-erased.md).
A "delete after" that has already ended a rule with no such history lapses, and the rule comes back.

**Cost.** A "delete after" also waits for the rule of a true `rucio upload` that is older than `history.keep`, 90 days by default, until its owner removes that rule or uploads there again.
One that is under way at the upgrade, on any upload that old, must be given again.

**Weighed.** The replicas cannot stand in for the history. Once the spare first copy has gone, a copy looks like an upload.

**What is left.** For the same `--where`, 0.4 wrote neither a row nor an event, so nothing stored tells that rule from any other upload's. By reading, a rule that an undo brought back is newer than its dataset, like one of Kestrel's own client.
Only freeing every upload's rule would reach these, and then no "delete after" on uploaded data would be carried out.

**Tests.** In `tests/cells/test_uploads_rule.py`: `test_an_upgrade_frees_a_rule_unless_the_history_shows_its_upload` and those after it. The last is expected to fail.
