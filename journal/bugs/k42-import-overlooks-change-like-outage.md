# An import overlooks a change that equals an outage

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A repeated import does not report a lifetime that was changed in Kestrel by just the length of an outage, to the minute.

**Cause.** The import [excuses any such difference](import-takes-an-outage-for-a-change.md), even if the outage came before the lifetime was given.

**Fix.** With each lifetime, the import records how far its cell's clock lagged behind the time of day. Only the growth of that lag is excused.

**Cost.** One more record for each lifetime, and three more calls for each batch of them. A lifetime has no record if 0.4 imported it, or if its import was interrupted or met an outage. The next import judges it the old way, once, and records it.

**Test.** `tests/audit/test_import_whole.py`, `test_a_change_by_as_much_as_an_earlier_outage_is_reported`. Its half on datasets was the test that had been expected to fail.
