# `kestrel recover` brought back none of a lost cell's files, and did not say why

**Found by** an independent test of restores, by a model, which saw it once. Another repeated it, two times of two.

**How it showed.** Cell 0 was put back and restored. `kestrel recover` registered 0 replicas and succeeded, while three confirmed files got 404. It did the same after `kestrel audit collect`.

**Cause.** Nothing was lost. No catalogue knew those files, so only an audit could find them, and a dump is judged `audit.grace` after it arrives, by default a day.
With that set to a second, the same cluster got all three back. But nothing told the operator that the recovery was not finished.

**Fix.** If a replaced catalogue is missing, the command names each store whose dark files are not known yet, and says when to repeat it.

**Cost.** None. The wait stays, and so does the exit status, since a store may have no dumps at all.

**Why naming them is enough.** The command claims nothing about files that it has not seen, and a repeat brings them back. Meanwhile no dark file from before the restore goes without an operator's approval.
To wait for the audits would hold the command for a day, and for ever at a store without dumps. Scripts find the same words under `notes` in `--json`.

**Test.** `test_a_cell_0_that_is_put_back_behind_another_cells_names_is_closed_and_needs_no_older_backup` in `tests/launcher/test_restoring_cells.py`.
