# A newer dump with no new name or account passed for one that had been seen

**Found by** a reading of the code, by a model.

**How it showed.** A new cluster restored an older dump and then a newer one. An account that had been suspended after the newer was active.

**Cause.** Whether any catalogue here had been as far as a dump was judged by its newest name and account alone.

**Fix.** `kestrel backup` first adds a row to `dump_marks`, which is looked for in the same way. So every dump has something new.

**Cost.** A dump of 0.2 has no mark, and is judged as before. So is one of a catalogue whose disk is too full for the row.

**Test.** `tests/launcher/test_restoring_further.py`, `test_a_newer_dump_with_no_new_name_or_account_is_not_taken_for_seen`. Seen to fail without the fix.
