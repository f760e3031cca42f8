# A carousel's copy was deleted on dCache's `TAPE`, which may mean only a write pool

**Found by:** an independent test of carousels, by a model

**How it showed:** A file was adopted at a dCache that had never written it to tape. A carousel's copy of it was deleted, and the write pool's was left as the only one, listed as safe on tape.
Any other deletion finds that out, and mends the file from the spare copy.

**Cause:** Counting the recall took `TAPE` both for "it has left the buffer" and for "it is still on tape". It passed by [the guard for that](dcache-says-tape-too-soon.md).

**Fix:** The recall does not count while the replica may be off tape. No real dCache was run.

**Cost:** A second recall for each file that was adopted at a dCache, at its first carousel. The mover could save it by asking for the locality while the file is pinned. That is not built.

**Test:** `tests/transfers/test_carousels.py`, `test_a_file_adopted_at_a_dcache_must_be_seen_on_tape_before_its_copy_goes`. Seen to fail without the fix.
