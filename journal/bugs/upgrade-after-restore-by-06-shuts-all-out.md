# A second upgrade, after a restore by 0.6, shut everyone out

**Found by** a model that tested the watch for servers that go back.

**How it showed.** A cluster was upgraded with `--no-finalise`, went back to 0.6, restored the backup from before, and was upgraded again. It was then `behind`: all tokens were revoked, and nobody could sign in.

**Cause.** The folder remembered commits from the first upgrade. A restore by 0.6 begins no [line](../acknowledged-commits.md), so they seemed to be lost.

**Fix.** A line begins no earlier than the latest row of `restores`, which 0.6 writes too.

**Cost.** Each new connection reads that table, which has a few rows for each restore.

**Test.** `tests/launcher/test_own_server.py`, `test_a_restore_by_a_release_that_knows_no_lines_is_not_taken_for_going_back`
