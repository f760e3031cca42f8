# A dry run did not say that the data is larger than its store

**Found by** an independent test, by a model.

**How it showed.** For 800 kB at a store of 300 kB it had the same words as for a store with room.

**Cause.** As in `dry-run-silent-on-room-and-source`.

**Fix.** The same.

**Cost.** None.

**Test.** The same.
