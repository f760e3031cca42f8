# A site's own server lost an attachment unnoticed

**Found by** a model that tested release 0.6.

**How it showed.** It went back to before a file was saved by attaching it to another dataset. The processes vouched for it, and the file was erased.

**Cause.** Only transactions with events were compared, and that attachment has none.

**Fix.** The server is compared with [the commits that it acknowledged](../acknowledged-commits.md), of any kind.

**Cost.** See [the figures](../acknowledged-commits.md#what-it-costs).

**Test.** `tests/launcher/test_own_server.py`, `test_the_folder_knows_a_write_without_events_once_it_is_answered`
