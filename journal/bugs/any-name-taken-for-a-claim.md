# A store that finds every name paused all deletion

**Fixed** before any release had it.

**Found by** a model that had not written [the claims](../markers.md#claiming-the-stores), with a mock server.

**How it showed.** One store answered every PROPFIND with 207. A cluster that had never been restored took itself for replaced, and refused to delete at the others.

**Cause.** Any answer that found `MARKER-replaced` counted as a successor's notice.

**Fix.** A store that shows the notice is also asked for a name that was never made, and then for the notice again. Ordinary rounds cost no more.

**Test.** `tests/audit/test_renewed_markers.py`, `test_nor_one_that_finds_every_name`. It failed without the fix.
