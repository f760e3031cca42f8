# A repeated registration brought back a key that had been removed

**Found by** a model that tested 0.6.

**How it showed.** With a numbered try or without one. It was found twice, also as `repeat-restores-deleted-metadata`.

**Cause.** A removed key looked like one that was never set.

**Fix.** `removed_keys` has each key that was taken off a file, and a registration leaves those alone. Keys that 0.6 removed are not known.

**Cost.** A row for each removed key until its file is erased, and a statement in a registration with keys.

**Test.** `tests/rucio/test_registering_alike.py`.
