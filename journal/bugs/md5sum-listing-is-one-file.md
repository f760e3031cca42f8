# A listing of md5sum was taken for a dump of one file

**Found by** a model that tried files as users save them.

**How it showed.** A listing of 20 files was accepted as one, with no note.

**Cause.** No layout fitted, so each whole line was a path, and one line's checksum became the site's prefix.

**Fix.** Such listings are read. Any dump in which no two lines share their prefix is refused.

**Test.** `tests/audit/test_formats.py`, the forms and `test_a_column_before_the_paths_is_not_taken_for_their_prefix`.
