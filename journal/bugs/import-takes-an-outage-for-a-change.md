# After an outage, a repeated import followed no lifetime

**Fixed** before any release had it.

**Found by** a model that had not written [the one clock](../one-clock.md), by reading it and then trying it.

**How it showed.** Once Kestrel had been stopped for over a minute, each lifetime of a DID or a subscription was reported as changed in Kestrel. One that Rucio had since lengthened or removed stayed as it was, and would have erased the data.

**Cause.** An outage moves the dates to come, and the import compares dates.

**Fix.** The import asks by how much dates have moved since each gap, and takes such a difference for none. A person's change by just that much, to the minute, is then overlooked.

**Test.** `tests/audit/test_import_whole.py`, `test_an_outage_is_not_taken_for_a_change_of_a_lifetime`. It failed without the fix.
