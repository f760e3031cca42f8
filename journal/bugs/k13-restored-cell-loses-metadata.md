# A restored cell got a dataset's newer rule back, and showed its old metadata

**Found by** a reading of the manual's limits, and then shown on real processes, by a model.

**Cause.** Only a collection's home had its metadata, so the mending had nothing to take it from.

**Fix.** Each part keeps a copy, which is sent in the same crossing as the change. A home that went back takes it with the other shared rows.
It has a table of its own, or searches and sums of `events` would meet a collection once in each cell. Digests say where it differs. The upgrade sends what 0.4 had stored.

**Cost.** A change to a spread collection's metadata is a crossing, and gets a 503 while one of its cells is away, like any other change to it. Each such other change digests the metadata.
Subscriptions are not shown the metadata that came back, since they would remake rules that were removed. A file, or a collection in one cell, loses its writes since the backup as before.

**Tried first.** Listing each spread collection of a lost cell as a `possible metadata change`. That saved nothing, and is gone.
A copy that may lag, so that no change waits for a cell, was weighed: a restore could then put older metadata over newer.

**Test.** `test_a_home_gets_the_newer_metadata_back_from_a_part` and the four after it in `tests/cells/test_mending.py`.
