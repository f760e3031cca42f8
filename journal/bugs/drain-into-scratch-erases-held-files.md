# A drain sent held files to scratch space, where they were erased

**Found by** a model that tested 0.6.

**How it showed.** 10 of 24 files were erased after a drain, although an unmarked disk was free.

**Cause.** Neither the drain nor the mark knew of the other.

**Fix.** A drain takes a marked store for a last copy only if no other has room, and the mark leaves such a file alone. See [the record of origins](../scratch-origins.md).

**Cost.** As there.

**Test.** `tests/catalogue/test_scratch.py`, `test_a_drain_prefers_any_other_store_to_scratch_space` and `test_a_stores_mark_erases_only_what_the_owner_sent_there`.
