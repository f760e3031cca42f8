# A restore trusted a catalogue that was known to have gone back

**Found by** an independent test of the new mechanism, by a model. It was never released.

**How it showed.** A site put its server's own backup back, and the catalogue was found `behind`. `kestrel restore` of an older dump then cleared the doubt. An erasure that had been undone was under way, and a suspended account was active.

**Cause.** A restore took the live catalogue for put back only if it lacked something of the backup's.

**Fix.** It also does if that catalogue is [in doubt](../own-server.md).

**Cost.** Such a restore suspends accounts and calls off erasures, even if the doubt was only `unknown`.

**Test.** `tests/launcher/test_own_server.py`, `test_a_restore_of_a_dump_takes_no_word_from_a_catalogue_that_has_gone_back`.
