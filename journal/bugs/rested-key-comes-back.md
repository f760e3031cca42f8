# A repeated registration still brought back a key that was removed after it had rested

**Found by** a model that tested the fix for [removed keys](repeated-registration-brings-removed-key-back.md).

**How it showed.** A file was registered with a key, which was removed a minute later. The same registration then set it again.

**Cause.** `removed_keys` got the rows that left `metadata`. A key is packed after 30 to 45 s, and then has no row there. The fix's test removed its key at once.

**Fix.** The keys that a removal takes out of their block are noted too.

**Cost.** No more statements.

**Test.** `tests/catalogue/test_packed_metadata.py`.
