# After a trial restore, a restore took the trial's catalogue for the latest

**Found by** an independent test of restores, by a model.

**How it showed.** It asked nothing, and a rule from after the trial was gone.

**Cause.** The trial began the next series, and only series of one number counted as rivals.

**Fix.** An earlier series that went on after the newest began is a rival too, and so are two that both hold the moment of `--to`. The restore lists
them. By the same mistake the real cluster would have stopped its backup at its next reconnection, so it now takes up a series that went on.

**Cost.** If an old cluster ran on beside its successor, a restore must name the series until the old one has expired.

**Test.** `test_a_trials_series_does_not_pass_for_the_one_that_went_on_beside_it` and the next in `tests/launcher/test_backup_folder.py`.

**Not built.** Beginning no series until deletion is resumed: a real restore may serve for days before that, with no backup.
