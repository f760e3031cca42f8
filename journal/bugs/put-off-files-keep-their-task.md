# Files that are put off in turn keep their task for ever

**Fixed,** before any release had it.

**Found by** reading the worker, and then a test.

**Cause.** A file that was put off went again within its task for as long as any other was being worked on, second tries included. At a busy store one try lasts far longer than the rest between two, so two such files kept each other going.
Their task was never settled. A file of it that had failed was not tried again, and no reason reached the task's row.

**Fix.** Files go again only until each has had its first try.

**Cost.** A file that is put off after that waits for the slowest of the tries then under way.

**Test.** `tests/catalogue/test_worker.py::test_files_that_are_put_off_in_turn_do_not_keep_their_task_for_ever`.
