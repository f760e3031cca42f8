# Two ways past the refusal of a write-off can end a file whose bytes a healthy store has

**Status:** fixed, since [a write-off destroys nothing](../write-offs.md). Its test is `test_a_copy_that_a_restored_catalogue_does_not_list_brings_the_file_back`
in `tests/audit/test_write_offs.py`. The rest is as of before that.

**Found by** an independent test of the fix to write-offs after a restore, by a model.

**How it showed.** A file moved from A to B and back after the backup. As the manual said, `recover` was run, which only named the good path, and then an empty dump was submitted. That unlisted the dead path and lifted the refusal, and the write-off was accepted.
Another file had moved to a store that was drained with `--dead` and still answered. Its write-off was accepted too.

**Cause.** `recover` keeps no record of a path that it only names. An empty dump and `--dead` excuse a store from the search outright.

**Fix.** None in the code. The manual and the refusal give the order that keeps the file: the empty dump, its probes, and then `recover`. Nothing enforces it.

**Cost.** None.

**Test.** `test_an_unlisted_copy_is_not_written_off_at_a_dead_store_that_answers` in `tests/audit/test_write_offs_after_restore.py` is expected to fail. The first way has no test of its own: it rests on [recover-skips-remade-replica](recover-skips-remade-replica.md), which has.

**Tried, or left.** Recording the named path as a dark file was not tried, since that bears on what is deleted.
