# After a restore by version 0.1, a write-off does not wait for dumps

**Status:** fixed, since [a write-off destroys nothing](../write-offs.md). Its test is `test_a_copy_that_a_restored_catalogue_does_not_list_brings_the_file_back`
in `tests/audit/test_write_offs.py`. The rest is as of before that.

**Found by** an independent test of the fix to write-offs after a restore, by a model.

**How it showed.** A file moved from A to B after a backup, which 0.1 restored. After the upgrade and a dump of A alone, the write-off was accepted with good bytes at B.

**Cause.** The refusal needs a row in `restores`, which 0.1 did not have.

**Fix.** None. The changelog, which claimed all earlier releases, names 0.2 alone.

**Cost.** None.

**Test.** `test_a_restore_that_left_only_its_setting_needs_dumps_too` in `tests/audit/test_write_offs_after_restore.py` is expected to fail.

**Tried, or left.** Going by `deletion.restored_at` was not tried. An import sets that too, and one by 0.2 leaves no other mark, so catalogues that were never restored would wait for dumps.
