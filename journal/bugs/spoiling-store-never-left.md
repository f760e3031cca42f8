# A store that spoilt files of over 1 MiB was never left, and their sound source was blamed

**Found by:** an independent test of the fixes to the mover, by a model

**How it showed:** After ten times `transfer.relocate_after` the rule was still STUCK beside a healthy store, and `rule explain` named the
source.

**Cause:** A wrong copy of a file that is too large to read directly was charged to its source. The verifier was asked to read the source,
but its finding never came back to the blame.

**Fix:** The mover remembers the source's last reading when a task first makes a wrong copy of it. Once it has been read again, wrong copies
are the destination's fault. The source is still read after each, in case it rots later.

**Cost:** Until that reading the source is named, and again for one reading after a mover's restart. A tape store's probe reads no bytes, so
the mover reads that source itself: see [spoilt-recall-blames-tape](spoilt-recall-blames-tape.md).

**Test:** `tests/transfers/test_leaving_stores.py`, `test_a_rule_leaves_a_store_that_spoils_files_too_large_to_read_directly`.
