# A token that was lent for one copy read the whole store

**Found by** an independent test of the known losses, by a model.

**How it showed.** A rule copied `old runs/1.root` from one XRootD to another, which was sent `storage.read:/`.

**Cause.** XRootD cannot name such a path in a scope, so the token was widened to a folder, whoever was to bear it.

**Fix.** A token is widened only for its own store. If the source refuses the exact one, the mover carries the bytes.

**Cost.** Those copies pass through Kestrel's machine.

**Test.** `tests/drivers/test_conformance.py`, `test_an_imported_name_reaches_that_very_file`.
