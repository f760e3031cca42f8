# Dropping a replaced catalogue made a newer dump pass for seen

**Found by** an independent test of the fixes to restores, by a model.

**How it showed.** After a disk was put back, an older dump was restored and the replaced catalogue dropped. Restoring a newer dump then made a suspended account active.

**Cause.** A catalogue that could not be read was assumed to have had the dump's mark.

**Fix.** A restore hands the marks on, along with who had access. So the live catalogue knows every dump that any of them had seen, and nothing is assumed.

**Cost.** A row for each dump.

**Test.** `tests/launcher/test_restoring_further.py`, `test_dropping_a_replaced_catalogue_makes_no_dump_seen_or_unseen`. Seen to fail without the fix. The reproducing script is clean.
