# A rule never left an XRootD cluster that was full

**Found by** an independent test of storage connectors, by a model.

**How it showed.** A rule for `SITE|ROOMY` stayed STUCK at SITE, with the error "answered 404 to PUT".

**Cause.** A redirector stops naming a server at `cms.space min`, before any says "No space left". It then refuses a writer with 404, or
with `cms.delay full` holds it for ever. Neither counted as full.

**Fix** (`storage/redirectors.py`). When scouts find no server, three things are asked at once: a write, a read of the root, and a read of a new name.
In XRootD's `XrdCmsCluster::SelbyRef`, room is all that a writer needs beyond a reader. So the store is full if the redirector itself turns the writer away,
names a server for the root, and is done with the new name in time. The last rules out a long look-up delay.

The reverse was wrong too: one server's "No space left" counted as the whole store's, which fails an upload at once. That server is now passed
over for a minute, and the store is full only if the redirector names no other.

**Cost.** A copy into a full cluster takes 10 to 20 s to fail.

**Not built.** A `MKCOL` scout, which needs no room. The redirector checks its token first, so it would need one that can write.

**Test.** `tests/drivers/test_full_cluster.py`. The redirector is real. The single server's refusal is injected.
They failed without the fix, and the reproducing script is clean. With one real disk of two full, 40 copies and 10 uploads arrived.
