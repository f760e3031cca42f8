# A dataset's undo and listing missed its files' erasures

**Found by** a model that tested 0.6.

**How it showed.** With every file in its window, `erase --list` said "Nothing is being erased", and `--undo` exited with 0.

**Cause.** Both asked only about the DID itself, as did `dataset show`.

**Fix.** All three look beneath. The undo does so after its commit, so that no long search can cost it. It names those orders and exits with 1, and does not cancel them, since they may be others'.

**Cost.** An undo's answer takes one search longer. Without `beneath`, `GET /v1/erasures` answers as before.

**Test.** `tests/catalogue/test_what_keeps_and_takes.py`, `test_a_container_is_told_of_all_that_will_take_its_files`, and `tests/api/test_what_is_told.py`, `test_each_command_names_the_order_that_will_take_a_file`.
