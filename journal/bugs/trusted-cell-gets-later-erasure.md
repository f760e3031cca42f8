# A cell restored with `--trust-backup` erased files that had moved to another dataset

**Fixed.**

**Found by** reading the mending, and then on real processes: attach a dataset's files to another, erase the first, lose a cell.

**Cause.** The restored cell got the erasure from the others, but had lost the attachments. Trust then kept the restore from sparing the files, although nothing had been undone.

**Fix.** A cell whose files come under an order that its backup lacked loses the trust, in the same transaction.

**Not chosen.** Doubting only those orders would spare less, but needs a record of them that outlives a killed restore.

**Test.** `test_trust_in_a_backup_does_not_give_its_files_to_a_later_erasure` in `tests/launcher/test_restoring_cells.py`, which fails without the fix.
