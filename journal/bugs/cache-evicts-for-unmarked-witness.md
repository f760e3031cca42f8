# A cache gave up copies whose only witness awaited its marker

**Found by** an independent test by a model, crossing caches with markers.

**How it showed.** The cache promised room, and marked copies as evicted that the reaper could not delete. They would all go once the marker showed, however much they had been used.

**Cause.** Eviction had its own test of which stores can bear witness, and that knew nothing of markers.

**Fix.** Both ask `Store.bears_witness`.

**Test.** `test_a_cache_gives_nothing_up_on_the_word_of_a_store_that_bears_no_witness` in `tests/transfers/test_last_copy_and_caches.py`.
