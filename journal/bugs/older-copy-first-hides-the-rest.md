# After an older copy was restored, the whole backup passed for seen

**Found by** an independent test of the catalogue's fixes, by a model.

**How it showed.** A new cluster restored an older off-site copy, and then the whole folder with `--to`. A later suspension and an
undo were lost, and a newer file was not listed. An older dump followed by a newer one did the same.

**Cause.** A restore marked a series as inherited by its name. And the look for the backup's newest name was skipped after any
restore.

**Fix.** Whether a server may follow on from a series, and whether it has seen it, are two questions now. A restore records the
cuts that it read, beside those that the server made, and a series with any other is unseen. The backup's newest name and account
are looked for in every catalogue that was replaced since.

**Cost.** A series that was inherited under 0.2, or whose end cannot be read, counts as unseen: a restore into it says so, and is
as wary as in a new cluster. Dumps have no cuts, but [marks](newer-dump-passes-for-seen.md).

**Test.** `tests/launcher/test_restoring_further.py`, `test_an_older_copy_that_was_restored_first_hides_nothing` and
`test_a_newer_dump_than_any_catalogue_here_revives_no_account`. Both seen to fail without the fix. The reproducing script is clean.
