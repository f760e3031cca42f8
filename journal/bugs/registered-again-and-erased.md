# A file that was registered again by name was erased all the same

**Found by** a model that tested 0.6.

**How it showed.** In its undo window, `add_replicas` without a `pfn` succeeded, and the only copy went at the window's end.

**Cause.** A file that the store already had took a way on which nothing noted it as wanted.

**Fix.** `uploads.confirm` holds it and notes it, as the other ways do. It refuses a file whose erasure is final.

**Cost.** See [one end for registrations](../registrations-end-alike.md).

**Test.** `tests/rucio/test_registering_alike.py`.
