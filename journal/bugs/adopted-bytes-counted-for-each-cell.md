# With several cells, registering files makes room appear at a store that has none

**Open.** No fix has been tried.

**Found by** an independent test of the catalogue's machines, by a model.

**Harm:** wrong answer. Kestrel shows free space that is not there, and admits uploads into it.

**Promise:** S5 and `docs/transfers.md`: a store's own report lowers its capacity "to the free space in the report plus what Kestrel has there".
CE1: with several cells the other promises hold.

**Takes:** plain use. Two cells, a store with a `space_report`, and a registration of files that lie there.

**Expected:** the store reports 1 MB free. After registering 20 MB it still has 1 MB of room, and an upload of 5 MB is refused.

**Got:** Kestrel sees 21 MB of room, and gives a URL for that upload. By the code the error is the registered bytes for each
further cell, and lasts until the site publishes a newer report.

**Cause:** the bytes are spread to the cells twice over. `verification/adoption.py` calls `_count_in_report` in every cell. Each call runs
`catalogue/grid/space_reports.py`, `add_adopted`, which adds them in every cell again. That inner loop is also the crossing of
`take-over-hangs-on-prepared-crossing`.

**Repeated:** 2 of 2. The control has one cell: the room stays 1 MB, and the upload is refused.

**Test.** `tests/known/nodes/adopted-bytes-counted-for-each-cell.py`, which is expected to fail.
