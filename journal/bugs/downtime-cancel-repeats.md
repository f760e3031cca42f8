# A repeat of `store downtime --cancel` cancelled the next downtime

**Found by:** a comparison of the documents' promises, by a model.

**How it showed:** With two downtimes planned and the answer lost, the command exited with 75, which says that a repeat is safe.
The repeat cancelled the other downtime, so Kestrel would have used a store that its site had closed.

**Cause:** "The next one" is resolved anew by each run of the command.

**Fix:** If another downtime is planned and the outcome is unknown, the command exits with 1 and gives the `--from` that makes a
repeat safe.

**Cost:** None.

**Test:** `cli/test_single_failures.py`, `test_cancelling_a_downtime_exits_75_only_if_a_repeat_cannot_cancel_another`, which
failed without the fix.
