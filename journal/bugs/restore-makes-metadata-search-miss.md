# After a restore, searches by `<` or `>` on text missed files

**Found by:** a model that tested 0.6

**How it showed:** A search found 0 of 50 files, after a restore of a database that sorts in English.

**Cause:** A block's least and greatest text were those of the old order.

**Fix:** A restore works them out again, [with the packs](restore-hides-packed-files.md).

**Cost:** See there.

**Test:** `tests/catalogue/test_restored_order.py`.
