# An owner's rule that 0.4 took for an upload's could keep that mark

**Fixed.**

**Found by** a model that read the upgrade notes, which only warned of it.

**How it showed.** The owner's "delete after" ended such a rule, where it should have waited for it, and the dataset was erased.

**Cause.** Version 0.4 marked [each one-copy rule that came with `add_dataset`](stated-rule-taken-for-uploads.md), and [kept the mark on one that was restated](permanent-upload-rule-is-erased.md).
Migrations 1340, 1880 and 2020 each guessed more from the history. But for a rule that was given its own store again, 0.4 wrote neither a row nor an event.

**Fix.** Migration 2700 [clears every mark](../doubts-keep-data.md), and each unfinished "delete after" that has ended a marked rule lapses. Only a catalogue of one cell that 0.5 founded keeps its marks.

**Cost.** A "delete after" on data that was uploaded before the upgrade waits until its owner removes the upload's rule.

**Tests.** In `tests/cells/test_uploads_rule.py`: `test_an_upgrade_frees_every_rule_in_every_part_for_good` and those after it.
