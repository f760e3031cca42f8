# `kestrel recover` took a new dataset for a lost one whose name and id it had

**Found by** an independent test of the new mechanism, by a model. Its author had named the lead.

**How it showed.** A dataset was the first thing made after a backup. After the restore, one of that name was again the first. `kestrel recover` put the lost one's files in it, and said nothing.

**Cause.** A restored catalogue gave the same ids out again.

**Fix.** A restore passes over every id of a name that a catalogue which it reads has given out.

**Test.** `tests/launcher/test_after_restore.py`, `test_the_first_dataset_after_a_restore_is_not_taken_for_the_first_that_it_lost`.
