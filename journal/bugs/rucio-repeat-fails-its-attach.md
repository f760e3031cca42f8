# The repeat of an interrupted `rucio upload` reported a failure

**Found by:** an independent test of the fixes to uploads, by a model

**How it showed:** The command was killed while it waited, or its store had a downtime. The repeat waited until the file was safe, logged
"Failed to attach file to the dataset", and exited 79. The file was available and in that dataset.

**Cause:** The first run had attached the file before its wait. A second attach was forgiven only for a dataset that the file had joined since its latest write.

**Fix:** We undid [the change that bred it](restart-orphans-rucio-upload.md), so a run that is killed has attached nothing. That alone is not enough, since the client also
attaches after a claim that failed. So an attach is forgiven too if the file was in that dataset, with no listed copy, when its account last wrote it. This confirms nothing
early: the client counts a file as uploaded only if its claim has succeeded as well.

**Cost:** A column. For a day after such a write, a script of that account that repeats the attach gets a success, where Rucio gives `FileAlreadyExists`.

**Test:** `tests/rucio/test_repeats.py`, `test_a_repeat_succeeds_although_the_run_whose_wait_failed_has_attached_the_file`.
It fails without the fix. Without the words "with no listed copy", `test_a_repeat_at_tape_sends_the_rest_however_late` fails.
