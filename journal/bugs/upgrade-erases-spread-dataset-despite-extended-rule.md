# After an upgrade, a "delete after" erased a dataset whose upload's rule its owner had extended

**Found by** an independent test of the upgrade from 0.4, by a model.

**How it showed.** Under 0.4, the rule of an upload into a dataset with parts was given a year. After the upgrade a "delete after" ended it, and the files went.

**Cause.** Migration 1340 left out collections with parts, since [it could not send them](upgrade-fails-on-spread-rule-drained-from-tape.md).

**Fix.** It now takes them too, and the rules that an undo would bring back, and changed ones whose history is trimmed. The repair outlasts the mending of a restored backup in which a part is ahead of its home.

**Cost.** With its history trimmed, a rule that only a drain has changed counts as its owner's, and a "delete after" waits for it.

**Test.** `tests/cells/test_migrating_parts.py`.
