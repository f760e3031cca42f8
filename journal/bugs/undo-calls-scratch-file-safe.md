# An undo called a file in scratch space safe

**Found by** a model that tested 0.6.

**How it showed.** It said "will not be erased", and the next sweep scheduled the erasure again.

**Cause.** `forecast.threats` knew only of orders that exist.

**Fix.** It asks `marked.due`, as the sweep does. So undos, listings, `attach` and `detach` name a mark that will take the file. A rule that is given an end is told of the marks too.

**Cost.** While there are marks, a forecast reads the files. For a collection it reads 10,000 that no rule covers, and says so if there are more.

**Test.** `tests/catalogue/test_what_keeps_and_takes.py`, `test_an_undo_in_scratch_space_says_that_the_file_will_go_all_the_same`.
