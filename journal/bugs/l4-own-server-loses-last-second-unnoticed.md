# A site's own server lost an undo unnoticed, as all processes died

**Found by** a model that tested release 0.6.

**How it showed.** The folder vouched for a server that lacked the last commit, and the last copy was deleted.

**Cause.** The folder was written with the heartbeat, after the answer.

**Fix.** The server is compared with [the commits that it acknowledged](../acknowledged-commits.md), which are synced to the folder before the answer. It is still not noticed if the folders go back too, since nothing on the machine then knows more.

**Cost.** See [the figures](../acknowledged-commits.md#what-it-costs).

**Test.** `tests/launcher/test_own_server.py`, `test_the_folder_knows_a_write_without_events_once_it_is_answered`
